#include "versions/archive.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "base/bytes.h"
#include "env/discard.h"

namespace tidecp::versions {

struct Archive::Entry {
  std::string name;
  std::optional<factors::Rows> rows;  // While they are in memory.
  Time used_at;

  bool on_disk = false;
  uint64_t bytes = 0;
  uint64_t checksum = 0;
  std::shared_ptr<Entry> base;  // What its file is a patch on, if anything.
};

namespace {

constexpr std::string_view kPrefix = "pinned-";

bool is_own(std::string_view name) {
  return name.starts_with(kPrefix) &&
         name.find_first_not_of("0123456789", kPrefix.size()) == name.npos;
}

// A chain ends when its patches outweigh its first file, so a load reads at most about twice that.
bool may_extend(const Archive::Entry* entry, size_t longest_chain) {
  if (entry == nullptr || !entry->on_disk) return false;
  size_t files = 1;
  uint64_t patch_bytes = 0;
  for (; entry->base; entry = entry->base.get(), ++files) patch_bytes += entry->bytes;
  return files < longest_chain && patch_bytes < entry->bytes;
}

}  // namespace

Archive::Archive(Env& env, Policy policy)
    : env_(env), policy_(policy), loaded_(env.make_signal()) {}

std::shared_ptr<Archive::Entry> Archive::add(NodeId owner, const factors::Rows& rows,
                                             bool disk_has_room) {
  const uint64_t number = next_number_++;
  auto entry = std::make_shared<Entry>(Entry{fmt::format("{}{}", kPrefix, number), rows});
  if (disk_has_room) {
    try {
      write(*entry, bases_[owner]);
      bases_[owner] = {entry, rows};
    } catch (const Error& error) {
      spdlog::warn("could not write a pinned version to the disk: {}", error.what());
      has_litter_ = true;
    }
  }
  entry->used_at = env_.now();
  if (entry->on_disk) entry->rows.reset();
  entries_[number] = entry;
  trim();
  return entry;
}

void Archive::write(Entry& entry, const Base& base) {
  std::shared_ptr<Entry> earlier = base.entry.lock();
  if (!may_extend(earlier.get(), policy_.longest_chain)) earlier.reset();
  const Bytes bytes = unlocked(env_, [&] {
    Bytes patch = wire::encode(entry.rows->patch_from(earlier ? base.rows : factors::Rows()));
    entry.checksum = checksum(patch);
    return patch;
  });
  env_.disk().open(entry.name)->write(0, bytes);
  entry.on_disk = true;
  entry.bytes = bytes.size();
  entry.base = std::move(earlier);
}

// One at a time, so that many readers of one version share a load, and loads take bounded memory.
factors::Rows Archive::load(const std::shared_ptr<Entry>& entry) {
  loaded_->wait_until(kNever, [&] { return entry->rows || !loading_; });
  if (entry->rows) {
    entry->used_at = env_.now();
    return *entry->rows;
  }
  loading_ = true;
  const absl::Cleanup done = [this] {
    loading_ = false;
    loaded_->notify();
  };
  try {
    const factors::Rows rows = read(*entry);
    entry->rows = rows;
    entry->used_at = env_.now();
    trim();
    return rows;
  } catch (const Error& error) {
    if (error.code() == Code::kIo) {
      throw Error(Code::kUnavailable, "this pinned version cannot be read now: {}", error.what());
    }
    throw Error(Code::kGone, "the rows of this pinned version are lost: {}", error.what());
  }
}

factors::Rows Archive::read(const Entry& entry) {
  if (entry.rows) return *entry.rows;
  if (!entry.on_disk) throw Error(Code::kGone, "neither the disk nor memory had room for them");
  const factors::Rows base = entry.base ? read(*entry.base) : factors::Rows();
  const Bytes bytes = env_.disk().open(entry.name)->read(0, entry.bytes);
  return unlocked(env_, [&] {
    if (checksum(bytes) != entry.checksum) throw Error(Code::kCorrupt, "{} is damaged", entry.name);
    return base.patched(wire::decode<factors::Rows::Patch>(bytes));
  });
}

void Archive::tidy(bool disk_has_room) {
  if (!disk_has_room) {
    const auto all = entries();
    for (const auto& entry : all) {
      try {
        if (entry->on_disk) load(entry);
      } catch (const Error& error) {
        spdlog::warn("{}", error.what());
      }
    }
    loaded_->wait_until(kNever, [this] { return !loading_; });
    for (const auto& entry : all) {
      has_litter_ |= std::exchange(entry->on_disk, false);
      entry->base.reset();
    }
  }
  has_litter_ |= std::erase_if(entries_, [](const auto& it) { return it.second.expired(); }) > 0;
  std::erase_if(bases_, [](const auto& it) { return it.second.entry.expired(); });
  trim();
  if (!has_litter_) return;

  std::set<std::string> needed;
  for (const auto& entry : entries()) {
    if (entry->on_disk) needed.insert(entry->name);
  }
  bool is_clean = true;
  for (const std::string& name : env_.disk().list()) {
    if (is_own(name) && !needed.contains(name)) is_clean &= discard(env_.disk(), name);
  }
  has_litter_ = !is_clean;
}

void Archive::trim() {
  std::vector<std::shared_ptr<Entry>> held = entries();
  std::erase_if(held, [](const auto& entry) { return !entry->rows; });
  std::ranges::stable_sort(held, std::greater(), &Entry::used_at);
  uint64_t bytes = 0;
  for (size_t place = 0; place < held.size(); ++place) {
    Entry& entry = *held[place];
    bytes += entry.rows->bytes();
    const bool idle = entry.on_disk && entry.used_at + policy_.idle_life < env_.now();
    const bool fits = place < policy_.least_in_memory || bytes <= policy_.memory_bytes;
    if (idle || !fits) entry.rows.reset();
  }
}

std::vector<std::shared_ptr<Archive::Entry>> Archive::entries() const {
  std::vector<std::shared_ptr<Entry>> live;
  for (const auto& [number, weak] : entries_) {
    if (auto entry = weak.lock()) live.push_back(std::move(entry));
  }
  return live;
}

}  // namespace tidecp::versions
