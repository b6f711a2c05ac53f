#include "fragments/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace tidecp::fragments {
namespace {

constexpr std::string_view kFilePrefix = "log-";
constexpr Duration kDeleteInterval = 5s;
constexpr Duration kScrubPause = 60s;
constexpr size_t kManyFiles = 256;
constexpr uint64_t kLeastReadBytes = 16 << 10;  // What a small read costs the disk.

}  // namespace

Shelf::Shelf(Env& env, Options options)
    : env_(env), options_(options), dropped_(env.make_signal()) {}

void Shelf::start() {
  for (const std::string& name : env_.disk().list()) {
    if (name.starts_with(kFilePrefix)) load(name);
  }
  env_.disk().sync_names();
  env_.spawn([this] {
    for (;;) {
      delete_unused_volumes();
      dropped_->wait(env_.now() + kDeleteInterval);
    }
  });
  if (options_.scrub_bytes_per_second == 0) return;
  env_.spawn([this] {
    for (;;) {
      env_.sleep(kScrubPause);
      scrub();
    }
  });
}

// Nothing is ever appended to a file of an earlier boot, so a torn tail can stay where it is.
void Shelf::load(const std::string& name) {
  const auto volume = std::make_shared<Volume>(Volume{name, env_.disk().open(name)});
  volume->file->sync();  // It may be a fresh copy, or the last boot may have died before its sync.
  volume->bytes = volume->file->size();
  used_bytes_ += volume->bytes;
  volumes_.push_back(volume);

  uint64_t offset = 0;
  try {
    while (const auto block = read_block_index(*volume->file, offset, volume->bytes)) {
      add_to_index(volume, *block);
      offset = block->end;
    }
  } catch (const Error& error) {
    if (error.code() == Code::kInvalid) throw;
    spdlog::warn("cannot read {}: {}", name, error.what());
  }
  if (offset < volume->bytes) spdlog::info("{} is torn or damaged from byte {}", name, offset);
}

void Shelf::add_to_index(const std::shared_ptr<Volume>& volume, const BlockIndex& block) {
  uint64_t offset = block.begin;
  for (const BlockEntry& entry : block.entries) {
    index_[entry.id] = {volume, offset, entry.size, entry.checksum, entry.era};
    offset += entry.size;
  }
}

void Shelf::put(const std::vector<Record>& records, Patience patience) {
  if (records.empty()) return;
  std::shared_ptr<Volume>& open = open_volumes_.at(static_cast<size_t>(patience));
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += record.fragment.size() + sizeof(BlockEntry);
  if (!has_room(bytes, patience)) {
    if (patience == Patience::kQuick) {
      refused_bytes_ = bytes;
      refusal_expires_at_ = env_.now() + 10s;
    }
    throw Error(Code::kFull, "the disk is full");
  }
  const Era era = std::ranges::max_element(records, {}, &Record::era)->era;
  if (!open || is_complete(*open, era)) open = create_volume(era);
  const std::shared_ptr<Volume> volume = open;
  const uint64_t offset = volume->bytes;
  const auto [block, index] = unlocked(env_, [&] { return make_block(records, offset); });
  volume->bytes += block.size();
  used_bytes_ += block.size();
  try {
    volume->file->write(offset, block);
  } catch (const Error&) {
    open.reset();  // A restart would not read past the torn block.
    throw;
  }
  volume->file->sync();
  add_to_index(volume, index);
}

// A file of one era is freed as soon as it can be. But each stays open, and a long log has many
// thousands of eras, so then a file also has to be a fair part of the whole.
bool Shelf::is_complete(const Volume& volume, Era next) const {
  if (volume.bytes >= options_.file_bytes) return true;
  return volume.era < next &&
         (volumes_.size() < kManyFiles || volume.bytes >= used_bytes_ / kManyFiles);
}

std::shared_ptr<Shelf::Volume> Shelf::create_volume(Era era) {
  const std::string name = fmt::format("{}{:06}-{:016x}", kFilePrefix, era, env_.random());
  auto volume = std::make_shared<Volume>(Volume{name, env_.disk().open(name), 0, era});
  volumes_.push_back(volume);
  env_.disk().sync_names();
  return volume;
}

// Checkpoints are what frees the log. A small one can be as large as all that it replaces, but a
// large tensor is saved in parts, each of which frees an older one.
bool Shelf::has_room(uint64_t bytes, Patience patience) {
  const uint64_t free = env_.disk().free_bytes();
  const uint64_t for_checkpoints =
      std::min(used_bytes_, used_bytes_ / 3 + options_.least_headroom_bytes);
  const uint64_t headroom =
      patience == Patience::kQuick ? for_checkpoints + bytes + options_.reserve_bytes : 0;
  return free >= bytes + headroom + options_.reserve_bytes;
}

bool Shelf::has_room() {
  return has_room(env_.now() < refusal_expires_at_ ? refused_bytes_ : 0, Patience::kQuick);
}

std::optional<Bytes> Shelf::get(FragmentId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return std::nullopt;
  const Location location = found->second;
  std::string cause = "a fragment fails its checksum";
  try {
    Bytes fragment = location.volume->file->read(location.offset, location.size);
    if (unlocked(env_, [&] { return checksum(fragment); }) == location.checksum) return fragment;
  } catch (const Error& error) {
    cause = error.what();
  }
  if (index_.erase(id) > 0) {
    spdlog::warn("{} is damaged at byte {}: {}", location.volume->name, location.offset, cause);
    if (on_damage_) on_damage_(id.object);
  }
  return std::nullopt;
}

size_t Shelf::count_fragments(ObjectId object) const {
  return std::distance(index_.lower_bound({object, 0}), index_.upper_bound({object, UINT32_MAX}));
}

void Shelf::drop_if(absl::FunctionRef<bool(ObjectId, Era)> is_dead) {
  const size_t before = index_.size();
  absl::erase_if(index_,
                 [&](const auto& entry) { return is_dead(entry.first.object, entry.second.era); });
  if (index_.size() == before) return;
  // New fragments must not keep the dead ones' files alive.
  open_volumes_ = {};
  dropped_->notify();
}

void Shelf::delete_unused_volumes() {
  const auto is_unused = [](const auto& volume) { return volume.use_count() == 1; };
  try {
    for (;;) {
      const auto unused = std::ranges::find_if(volumes_, is_unused);
      if (unused == volumes_.end()) return;
      Volume* const volume = unused->get();
      volume->file.reset();
      env_.disk().remove(volume->name);
      used_bytes_ -= volume->bytes;
      std::erase_if(volumes_, [&](const auto& each) { return each.get() == volume; });
    }
  } catch (const Error& error) {
    spdlog::warn("cannot delete a log file: {}", error.what());
  }
}

void Shelf::scrub() {
  double owed_seconds = 0;
  for (auto next = index_.begin(); next != index_.end();) {
    const FragmentId id = next->first;
    owed_seconds += std::max<double>(next->second.size, kLeastReadBytes) /
                    static_cast<double>(options_.scrub_bytes_per_second);
    get(id);
    if (owed_seconds > 0.25) env_.sleep(from_seconds(std::exchange(owed_seconds, 0)));
    next = index_.upper_bound(id);
  }
}

}  // namespace tidecp::fragments
