#include "fragments/shelf.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <regex>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "env/discard.h"

namespace tidecp::fragments {
namespace {

constexpr std::string_view kFilePrefix = "log-";
constexpr Duration kDeleteInterval = 5s;
constexpr Duration kScrubPause = 60s;
constexpr size_t kManyFiles = 256;
constexpr uint64_t kLeastReadBytes = 16 << 10;  // What a small read costs the disk.
constexpr size_t kMostOpenFiles = 64;
constexpr size_t kTrialBytes = 64 << 10;

bool is_volume(const std::string& name) {
  static const std::regex kName(fmt::format("{}[0-9]+-[0-9a-f]{{16}}", kFilePrefix));
  return std::regex_match(name, kName);
}

}  // namespace

Shelf::Shelf(Env& env, Options options)
    : env_(env), options_(options), dropped_(env.make_signal()) {}

// Returns what `read` gives, at its first try or at a second from the device.
template <class Read>
std::invoke_result_t<Read, File&> Shelf::read_twice(const std::shared_ptr<Volume>& volume,
                                                    Read read) {
  for (int tries = 0; tries < 2; ++tries) {
    try {
      const std::shared_ptr<File> file = file_of(volume);
      if (tries > 0) file->uncache();
      if (auto result = read(*file)) return result;
    } catch (const Error& error) {
      if (error.code() == Code::kInvalid) throw;
      if (!volume->damaged) spdlog::warn("{}", error.what());
    }
  }
  return std::nullopt;
}

void Shelf::start() {
  for (const std::string& name : env_.disk().list()) {
    if (is_volume(name)) load(name);
  }
  env_.disk().sync_names();
  env_.spawn([this] {
    for (;;) {
      for (const auto& volume : std::vector(volumes_)) {
        if (volume->has_unread) index_rest(volume);
      }
      if (fails_writes_) try_writing();
      delete_unused_volumes();
      dropped_->wait(env_.now() + kDeleteInterval);
    }
  });
  if (options_.scrub_bytes_per_second == 0) return;
  env_.spawn([this] {
    for (;;) {
      env_.sleep(kScrubPause);
      scrub_all(/*is_paced=*/true);
    }
  });
}

// Nothing is ever appended to a file of an earlier boot, so a torn tail can stay where it is.
void Shelf::load(const std::string& name) {
  const auto volume = std::make_shared<Volume>(Volume{.name = name, .has_unread = true});
  const std::shared_ptr<File> file = file_of(volume);
  file->sync();  // It may be a fresh copy, or the last boot may have died before its sync.
  volume->bytes = file->size();
  used_bytes_ += volume->bytes;
  volumes_.push_back(volume);
  index_rest(volume);
  if (volume->has_unread) {
    spdlog::info("{} is torn or damaged from byte {}", name, volume->indexed_bytes);
  }
}

void Shelf::index_rest(const std::shared_ptr<Volume>& volume) {
  while (volume->indexed_bytes < volume->bytes) {
    const auto block = read_twice(volume, [&](File& file) {
      return read_block_index(file, volume->indexed_bytes, volume->bytes);
    });
    if (!block) return;
    add_to_index(volume, *block);
  }
  volume->has_unread = false;
}

bool Shelf::has_unread() const { return std::ranges::any_of(volumes_, &Volume::has_unread); }

void Shelf::give_up_unread() {
  for (const auto& volume : volumes_) {
    if (std::exchange(volume->has_unread, false)) dropped_->notify();
  }
}

void Shelf::add_to_index(const std::shared_ptr<Volume>& volume, const BlockIndex& block) {
  uint64_t offset = block.begin;
  for (const BlockEntry& entry : block.entries) {
    index_[entry.id] = {volume, offset, entry.size, entry.checksum, entry.era};
    offset += entry.size;
  }
  volume->indexed_bytes = block.end;
}

// Opening a file that has gone makes an empty one, in which every read fails.
std::shared_ptr<File> Shelf::file_of(const std::shared_ptr<Volume>& volume) {
  if (volume->file) return volume->file;
  std::shared_ptr<File> file = env_.disk().open(volume->name);
  volume->file = file;
  opened_.push_back(volume);
  if (opened_.size() > kMostOpenFiles) {
    if (const auto oldest = opened_.front().lock()) oldest->file.reset();
    opened_.pop_front();
  }
  return file;
}

void Shelf::put(std::vector<Record> records, Patience patience) {
  if (records.empty()) return;
  uint64_t bytes = 0;
  for (const Record& record : records) bytes += record.fragment.size() + sizeof(BlockEntry);
  if (!has_room(bytes, patience)) {
    if (patience == Patience::kQuick) {
      refused_bytes_ = bytes;
      refusal_expires_at_ = env_.now() + 10s;
    }
    throw Error(Code::kFull, "the disk is full");
  }
  try {
    append(std::move(records), open_volumes_.at(static_cast<size_t>(patience)));
    fails_writes_ = false;
  } catch (const Error& error) {
    if (!std::exchange(fails_writes_, true)) spdlog::warn("cannot store: {}", error.what());
    throw;
  }
}

// An idle cluster would never show that the disk works again. The file goes as any unused one.
void Shelf::try_writing() {
  try {
    const std::shared_ptr<Volume> trial = create_volume(0);
    file_of(trial)->write(0, Bytes(kTrialBytes, '\0'));
    fails_writes_ = false;
  } catch (const Error& error) {
    spdlog::debug("still cannot store: {}", error.what());
  }
}

void Shelf::append(std::vector<Record> records, std::shared_ptr<Volume>& open) {
  const Era era = std::ranges::max_element(records, {}, &Record::era)->era;
  if (!open || is_complete(*open, era)) open = create_volume(era);
  const std::shared_ptr<Volume> volume = open;
  const std::shared_ptr<File> file = file_of(volume);
  const uint64_t offset = volume->bytes;
  const auto [block, index] =
      unlocked(env_, [&] { return make_block(std::move(records), offset); });
  volume->bytes += block.size();
  used_bytes_ += block.size();
  try {
    file->write(offset, block);
  } catch (const Error&) {
    open.reset();  // A restart would not read past the torn block.
    throw;
  }
  file->sync();
  add_to_index(volume, index);
}

// A file of one era is freed as soon as it can be. But a long log has many
// thousands of eras, so then a file also has to be a fair part of the whole.
bool Shelf::is_complete(const Volume& volume, Era next) const {
  if (volume.damaged || volume.bytes >= options_.file_bytes) return true;
  return volume.era < next &&
         (volumes_.size() < kManyFiles || volume.bytes >= used_bytes_ / kManyFiles);
}

std::shared_ptr<Shelf::Volume> Shelf::create_volume(Era era) {
  const std::string name = fmt::format("{}{:06}-{:016x}", kFilePrefix, era, env_.random());
  auto volume = std::make_shared<Volume>(Volume{.name = name, .era = era});
  file_of(volume);
  volumes_.push_back(volume);
  env_.disk().sync_names();
  return volume;
}

// Checkpoints are what frees the log. A small one can be as large as all that it replaces, but a
// large tensor is saved in parts, each of which frees an older one.
uint64_t Shelf::checkpoint_headroom() const {
  return kept_free_bytes_ + std::min(used_bytes_, used_bytes_ / 3 + options_.least_headroom_bytes);
}

bool Shelf::has_room(uint64_t bytes, Patience patience) {
  const uint64_t free = env_.disk().free_bytes();
  const uint64_t headroom =
      patience == Patience::kQuick ? checkpoint_headroom() + bytes + options_.reserve_bytes : 0;
  return free >= bytes + headroom + options_.reserve_bytes;
}

bool Shelf::has_room() {
  return has_room(env_.now() < refusal_expires_at_ ? refused_bytes_ : 0, Patience::kQuick);
}

uint64_t Shelf::room_bytes() {
  const uint64_t free = env_.disk().free_bytes();
  return free - std::min(free, options_.reserve_bytes);
}

uint64_t Shelf::spare_bytes() {
  const uint64_t room = room_bytes();
  return room - std::min(room, checkpoint_headroom() + options_.reserve_bytes);
}

std::optional<Bytes> Shelf::get(FragmentId id) {
  const auto found = index_.find(id);
  if (found == index_.end()) return std::nullopt;
  const Location location = found->second;
  std::optional<Bytes> fragment = read_twice(location.volume, [&](File& file) {
    Bytes bytes = file.read(location.offset, location.size);
    const bool intact = unlocked(env_, [&] { return checksum(bytes); }) == location.checksum;
    return intact ? std::optional(std::move(bytes)) : std::nullopt;
  });
  if (fragment) return fragment;
  const auto still = index_.find(id);
  if (still != index_.end() && !std::exchange(still->second.damaged, true)) {
    spdlog::warn("{} is damaged at byte {}", location.volume->name, location.offset);
    location.volume->damaged = true;
    if (on_damage_) on_damage_(id.object);
  }
  return std::nullopt;
}

size_t Shelf::count_fragments(ObjectId object) const {
  const auto is_sound = [](const auto& entry) {
    const Location& location = entry.second;
    return !location.damaged && location.offset < location.volume->bad_index_at;
  };
  return std::count_if(index_.lower_bound({object, 0}), index_.upper_bound({object, UINT32_MAX}),
                       is_sound);
}

bool Shelf::has_damage() const { return std::ranges::any_of(volumes_, &Volume::damaged); }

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
  std::set<const Volume*> stuck;
  const auto is_unused = [&](const auto& volume) {
    return volume.use_count() == 1 && !volume->has_unread && !stuck.contains(volume.get());
  };
  for (;;) {
    const auto unused = std::ranges::find_if(volumes_, is_unused);
    if (unused == volumes_.end()) return;
    Volume* const volume = unused->get();
    volume->file.reset();
    volume->indexed_bytes = 0;  // This ends its scrub.
    if (!discard(env_.disk(), volume->name)) {
      stuck.insert(volume);
      continue;
    }
    used_bytes_ -= volume->bytes;
    std::erase_if(volumes_, [&](const auto& each) { return each.get() == volume; });
  }
}

void Shelf::scrub_all(bool is_paced) {
  const std::vector<std::weak_ptr<Volume>> all(volumes_.begin(), volumes_.end());
  for (const auto& volume : all) scrub(volume, is_paced);
}

// Reads a file as a start and a recovery would: by its name, from the device, and block by block.
// It holds the volume only while it reads, so that a dead file can go at once.
void Shelf::scrub(const std::weak_ptr<Volume>& weak, bool is_paced) {
  const auto read_index = [&](uint64_t offset) -> std::optional<BlockIndex> {
    const std::shared_ptr<Volume> volume = weak.lock();
    if (!volume || offset >= std::min(volume->indexed_bytes, volume->bad_index_at)) return {};
    if (offset == 0) volume->file.reset();
    auto block = read_twice(volume, [&](File& file) {
      if (offset == 0) file.uncache();
      return read_block_index(file, offset, volume->indexed_bytes);
    });
    if (!block) condemn_from(volume, offset);
    return block;
  };
  for (auto block = read_index(0); block; block = read_index(block->end)) {
    uint64_t owed_bytes = kLeastReadBytes;
    for (const BlockEntry& entry : block->entries) {
      if (!get(entry.id)) continue;
      if (is_paced) pace_scrub(std::max<uint64_t>(entry.size, kLeastReadBytes));
      owed_bytes = 0;
    }
    if (is_paced) pace_scrub(owed_bytes);
  }
}

// The fragments can still be read, but only until this process ends.
void Shelf::condemn_from(const std::shared_ptr<Volume>& volume, uint64_t offset) {
  spdlog::warn("{} is damaged at byte {}", volume->name, offset);
  volume->damaged = true;
  volume->bad_index_at = offset;
  for (const auto& [id, location] : index_) {
    if (location.volume == volume && location.offset > offset && on_damage_) on_damage_(id.object);
  }
}

void Shelf::pace_scrub(uint64_t bytes) {
  scrub_owes_seconds_ +=
      static_cast<double>(bytes) / static_cast<double>(options_.scrub_bytes_per_second);
  if (scrub_owes_seconds_ > 0.25) env_.sleep(from_seconds(std::exchange(scrub_owes_seconds_, 0)));
}

}  // namespace tidecp::fragments
