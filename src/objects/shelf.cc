#include "objects/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>
#include <utility>

#include "base/bytes.h"
#include "env/discard.h"

namespace tidecp::objects {
namespace {

constexpr size_t kChecksumBytes = sizeof(uint64_t);
constexpr size_t kMostOpenFiles = 32;

std::string name_of(ObjectId id, bool whole) {
  return fmt::format("object-{:016x}{}", id.value, whole ? "" : ".part");
}

uint64_t offset_of(const Fragment& fragment, uint32_t segment) {
  return segment * (fragment.chunk_bytes + kChecksumBytes);
}

}  // namespace

// The seed makes a chunk fail in any other place, file or node.
Bytes Shelf::checksum_of(const Fragment& fragment, uint32_t segment, BytesView chunk) const {
  const uint64_t sum = checksum(chunk, fragment.id.value + (uint64_t{self_} << 32) + segment);
  return {reinterpret_cast<const char*>(&sum), sizeof sum};
}

void Shelf::load() {
  static const std::regex kName(R"(object-([0-9a-f]{16})(\.part)?)");
  std::vector<std::string> names = env_.disk().list();
  std::ranges::sort(names);  // A whole file comes before a partial one of the same object.
  for (const std::string& name : names) {
    std::smatch parts;
    if (!std::regex_match(name, parts, kName)) continue;
    const ObjectId id{std::stoull(parts[1], nullptr, 16)};
    if (entries_.contains(id)) {
      discard(env_.disk(), name);
      continue;
    }
    const std::shared_ptr<File> file = env_.disk().open(name);
    file->sync();  // It may be a fresh copy.
    const Stage stage = parts[2].matched ? Stage::kPartial : Stage::kWhole;
    entries_[id] =
        std::make_shared<Entry>(Entry{.name = name, .stage = stage, .bytes = file->size()});
  }
  if (!entries_.empty()) env_.disk().sync_names();
}

std::shared_ptr<Shelf::Entry> Shelf::find(ObjectId id) const {
  const auto found = entries_.find(id);
  if (found == entries_.end() || found->second->stage == Stage::kDeleting) return nullptr;
  return found->second;
}

// Opening a file that has gone makes an empty one, in which every read fails.
std::shared_ptr<File> Shelf::file_of(Entry& entry) {
  if (auto file = entry.file.lock()) return file;
  std::shared_ptr<File> file = env_.disk().open(std::string(entry.name));
  if (auto opened_meanwhile = entry.file.lock()) return opened_meanwhile;
  entry.file = file;
  opened_.emplace_back(&entry, file);
  if (opened_.size() > kMostOpenFiles) opened_.pop_front();
  return file;
}

void Shelf::put(const Fragment& fragment, Era era, std::span<const Chunk> chunks) {
  const uint64_t bytes = offset_of(fragment, chunks.size());
  if (env_.disk().free_bytes() < bytes + reserve_bytes_) {
    throw Error(Code::kFull, "the disk is full");
  }
  entries_.try_emplace(fragment.id, std::make_shared<Entry>(Entry{name_of(fragment.id, false)}));
  const std::shared_ptr<Entry> entry = find(fragment.id);
  if (!entry) throw Error(Code::kBusy, "object {:x} is being deleted", fragment.id.value);
  entry->era = era;
  entry->written_at = env_.now();

  const std::shared_ptr<File> file = file_of(*entry);
  env_.unlocked([&] {
    for (const auto& [segment, chunk] : chunks) {
      file->write(offset_of(fragment, segment), chunk + checksum_of(fragment, segment, chunk));
    }
  });
  entry->sound.resize(fragment.chunks);
  for (const Chunk& chunk : chunks) entry->sound.at(chunk.segment) = true;
  entry->unsynced_bytes += bytes;
  if (entry->unsynced_bytes < sync_bytes_) return;
  entry->unsynced_bytes = 0;
  file->sync();
}

// The second try reads from the device.
std::optional<Bytes> Shelf::read_chunk(Entry& entry, const Fragment& fragment, uint32_t segment) {
  const auto is_intact = [&](BytesView stored) {
    return stored.size() == fragment.chunk_bytes + kChecksumBytes &&
           stored.ends_with(checksum_of(fragment, segment, stored.substr(0, fragment.chunk_bytes)));
  };
  for (int tries = 0; tries < 2; ++tries) {
    try {
      const std::shared_ptr<File> file = file_of(entry);
      if (tries > 0) file->uncache();
      Bytes stored;
      const bool intact = unlocked(env_, [&] {
        stored = file->read(offset_of(fragment, segment), offset_of(fragment, 1));
        return is_intact(stored);
      });
      stored.resize(fragment.chunk_bytes);
      if (intact) return stored;
    } catch (const Error& error) {
      if (!entry.damaged) spdlog::warn("{}", error.what());
    }
  }
  if (segment < entry.sound.size()) entry.sound[segment] = false;
  if (!std::exchange(entry.damaged, true) && entry.stage == Stage::kWhole) {
    spdlog::warn("{} is damaged at byte {}", entry.name, offset_of(fragment, segment));
  }
  return std::nullopt;
}

std::vector<std::optional<Bytes>> Shelf::get(std::span<const Slice> slices) {
  std::vector<std::optional<Bytes>> found(slices.size());
  const auto is_of_one_chunk = [&](size_t one, size_t other) {
    return other < slices.size() && slices[one].segment == slices[other].segment &&
           slices[one].fragment.id == slices[other].fragment.id;
  };
  for (size_t first = 0, end = 0; first < slices.size(); first = end) {
    while (is_of_one_chunk(first, end)) ++end;
    const Slice& slice = slices[first];
    const std::shared_ptr<Entry> entry = find(slice.fragment.id);
    if (!entry) continue;
    std::optional<Bytes> chunk = read_chunk(*entry, slice.fragment, slice.segment);
    if (!chunk || (end == first + 1 && chunk->size() == slice.bytes)) {
      found[first] = std::move(chunk);
      continue;
    }
    for (size_t i = first; i < end; ++i)
      found[i] = chunk->substr(slices[i].offset, slices[i].bytes);
  }
  return found;
}

std::vector<uint32_t> Shelf::check(const Fragment& fragment, Span span, bool for_repair) {
  const std::shared_ptr<Entry> entry = find(fragment.id);
  if (entry && span.first == 0 && entry->stage == Stage::kWhole) {
    entry->file.reset();  // The next start will go by the name too.
    file_of(*entry)->uncache();
  }
  std::vector<uint32_t> lacking;
  for (uint32_t segment = span.first; segment < span.end(); ++segment) {
    if (!entry || !read_chunk(*entry, fragment, segment)) {
      lacking.push_back(segment);
    } else if (for_repair) {
      entry->sound.resize(fragment.chunks);
      entry->sound.at(segment) = true;
    }
  }
  return lacking;
}

bool Shelf::finish(const Fragment& fragment) {
  const std::shared_ptr<Entry> entry = find(fragment.id);
  const auto is_ready = [&] {
    return entry && entry->stage != Stage::kRenaming &&
           std::ranges::count(entry->sound, true) == fragment.chunks;
  };
  if (!is_ready()) return false;
  const std::shared_ptr<File> file = file_of(*entry);  // Nobody opens it while its name changes.
  file->sync();
  if (!is_ready()) return false;
  if (entry->stage == Stage::kPartial) rename_as_whole(*entry, fragment.id);
  env_.disk().sync_names();
  if (!is_ready()) return false;
  entry->bytes = offset_of(fragment, fragment.chunks);
  entry->damaged = false;
  entry->sound = std::vector<bool>();
  return true;
}

void Shelf::rename_as_whole(Entry& entry, ObjectId id) {
  entry.stage = Stage::kRenaming;
  try {
    env_.disk().rename(name_of(id, false), name_of(id, true));
  } catch (const Error&) {
    entry.stage = Stage::kPartial;
    entry.file.reset();
    throw;
  }
  entry.name = name_of(id, true);
  entry.stage = Stage::kWhole;
}

bool Shelf::holds(const Fragment& fragment) const {
  const std::shared_ptr<Entry> entry = find(fragment.id);
  return entry && entry->stage == Stage::kWhole && !entry->damaged &&
         entry->bytes >= offset_of(fragment, fragment.chunks);
}

bool Shelf::keep_only(absl::FunctionRef<bool(ObjectId)> is_live, Era oldest_era, Time idle_since) {
  bool has_strays = false;
  std::vector<ObjectId> dead;
  for (const auto& [id, entry] : entries_) {
    if (!is_live(id) && entry.use_count() == 1) {
      if (entry->era < oldest_era) entry->stage = Stage::kDeleting;
      has_strays |= entry->stage != Stage::kDeleting && entry->written_at < idle_since;
    }
    if (entry->stage == Stage::kDeleting) dead.push_back(id);
  }
  for (const ObjectId id : dead) {
    std::erase_if(opened_, [&](const auto& open) { return open.first == entries_.at(id).get(); });
    const bool is_whole_gone = discard(env_.disk(), name_of(id, true));
    if (discard(env_.disk(), name_of(id, false)) && is_whole_gone) entries_.erase(id);
  }
  return has_strays;
}

}  // namespace tidecp::objects
