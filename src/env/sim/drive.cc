#include "env/sim/drive.h"

#include "base/error.h"

namespace tidecp::sim {
namespace {

constexpr size_t kSectorBytes = 512;

void overwrite(Bytes& content, uint64_t offset, BytesView bytes) {
  if (bytes.empty()) return;
  if (content.size() < offset + bytes.size()) content.resize(offset + bytes.size());
  bytes.copy(content.data() + offset, bytes.size());
}

// Either a prefix arrives, or the file grows and only some of its sectors do.
void tear(Bytes& content, uint64_t offset, BytesView bytes, Random& random) {
  if (random.chance(0.5)) {
    overwrite(content, offset, bytes.substr(0, random.below(bytes.size())));
    return;
  }
  content.resize(std::max<size_t>(content.size(), offset + bytes.size()));
  while (!bytes.empty()) {
    const BytesView sector = bytes.substr(0, kSectorBytes - offset % kSectorBytes);
    if (random.chance(0.5)) overwrite(content, offset, sector);
    offset += sector.size();
    bytes.remove_prefix(sector.size());
  }
}

}  // namespace

class Drive::Inode final : public File {
 public:
  Inode(Drive& drive, const Bytes& content) : drive_(drive), content_(content), durable_(content) {}

  const Bytes& content() const { return content_; }
  uint64_t footprint() const { return std::max<uint64_t>(content_.size(), reserved_); }

  uint64_t size() override {
    uint64_t size = 0;
    drive_.access([&] { size = content_.size(); });
    return size;
  }

  Bytes read(uint64_t offset, size_t size) override {
    if (int& failing = drive_.conditions_.failing_reads; failing > 0) {
      --failing;
      throw Error(Code::kIo, "a read failed");
    }
    for (; drive_.conditions_.reads_hang;
         drive_.access([this] { drive_.scheduler_.spend(100ms); })) {
      drive_.read_hangs_since_ = drive_.read_hangs_since_.value_or(drive_.env_.now());
    }
    drive_.read_hangs_since_.reset();
    Bytes bytes;
    drive_.access(
        [&] { bytes = content_.substr(std::min<size_t>(offset, content_.size()), size); });
    return bytes;
  }

  // As on a real disk, a write that finds too little room leaves its first part behind.
  void write(uint64_t offset, BytesView bytes) override {
    drive_.access([&] {
      if (const auto& prefix = drive_.conditions_.failing_prefix) {
        for (const auto& [name, file] : drive_.names_) {
          if (file.get() == this && name.starts_with(*prefix))
            throw Error(Code::kIo, "a write failed");
        }
      }
      if (drive_.conditions_.fail_writes) throw Error(Code::kFull, "the disk is full");
      const uint64_t end = offset + bytes.size();
      const uint64_t limit = end <= footprint() ? end : footprint() + drive_.room();
      const BytesView fits = bytes.substr(0, limit - std::min(limit, offset));
      overwrite(content_, offset, fits);
      unsynced_.push_back({offset, Bytes(fits)});
      if (fits.size() < bytes.size()) throw Error(Code::kFull, "the disk is full");
    });
  }

  void truncate(uint64_t size) override {
    drive_.access([&] {
      need_room(size);
      content_.resize(size);
      reserved_ = 0;
      unsynced_.push_back({size, std::nullopt});
    });
  }

  void reserve(uint64_t size) override {
    drive_.access([&] {
      need_room(size);
      reserved_ = std::max(reserved_, size);
    });
  }

  // Covers only the changes that were made before the call.
  void sync() override {
    const uint64_t goal = synced_ + unsynced_.size();
    drive_.sync([&] {
      if (goal <= synced_) return;
      const auto end = unsynced_.begin() + (goal - synced_);
      for (auto change = unsynced_.begin(); change != end; ++change) change->apply(durable_);
      unsynced_.erase(unsynced_.begin(), end);
      synced_ = goal;
    });
  }

  void uncache() override {
    for (const size_t offset : std::exchange(rotten_, {})) content_[offset] = durable_[offset];
  }

  void rot(size_t offset) {
    durable_.at(offset) ^= 1;
    rotten_.push_back(offset);
  }

  void lose_power(Random& random) {
    const bool loses_all = random.chance(0.4);
    for (const Change& change : std::exchange(unsynced_, {})) {
      if (loses_all || random.chance(0.25)) continue;
      if (change.bytes && random.chance(0.4)) {
        tear(durable_, change.offset, *change.bytes, random);
      } else {
        change.apply(durable_);
      }
    }
    content_ = durable_;
  }

  void flip(size_t offset, char mask) {
    content_[offset] ^= mask;
    if (offset < durable_.size()) durable_[offset] ^= mask;
  }

 private:
  // A write, or with no bytes a truncation.
  struct Change {
    uint64_t offset;
    std::optional<Bytes> bytes;

    void apply(Bytes& content) const {
      bytes ? overwrite(content, offset, *bytes) : content.resize(offset);
    }
  };

  void need_room(uint64_t size) const {
    if (size > footprint() + drive_.room()) throw Error(Code::kFull, "the disk is full");
  }

  Drive& drive_;
  Bytes content_;
  Bytes durable_;
  uint64_t reserved_ = 0;
  uint64_t synced_ = 0;
  std::vector<Change> unsynced_;
  std::vector<size_t> rotten_;  // Where the page cache still has the byte as it was.
};

void Drive::NameChange::apply(Names& names) const {
  names.erase(from);
  if (!to.empty()) names[to] = inode;
}

uint64_t Drive::used_bytes() const {
  uint64_t used = 0;
  for (const auto& [name, inode] : names_) used += inode->footprint();
  return used;
}

uint64_t Drive::room() const {
  return conditions_.capacity_bytes - std::min(conditions_.capacity_bytes, used_bytes());
}

Drive::Image Drive::save() const {
  Image image;
  for (const auto& [name, inode] : names_) image[name] = inode->content();
  return image;
}

bool Drive::has_file(const std::string& prefix) const {
  const auto found = names_.lower_bound(prefix);
  return found != names_.end() && found->first.starts_with(prefix);
}

void Drive::restore(const Image& image) {
  names_.clear();
  for (const auto& [name, content] : image) names_[name] = std::make_shared<Inode>(*this, content);
  durable_names_ = names_;
  unsynced_.clear();
}

void Drive::lose_power() {
  Random& random = scheduler_.random();
  const bool loses_all = random.chance(0.4);
  for (const NameChange& change : std::exchange(unsynced_, {})) {
    if (!loses_all && random.chance(0.6)) change.apply(durable_names_);
  }
  for (const auto& [name, inode] : durable_names_) inode->lose_power(random);
  // A file that came back under two names becomes two files.
  names_ = durable_names_;
  restore(save());
}

bool Drive::flip_byte(std::string_view prefix) {
  std::vector<Inode*> files;
  for (const auto& [name, inode] : names_) {
    if (name.starts_with(prefix) && !inode->content().empty()) files.push_back(inode.get());
  }
  if (files.empty()) return false;
  Random& random = scheduler_.random();
  Inode& file = *files[random.below(files.size())];
  const size_t offset = random.below(file.content().size());
  file.flip(offset, static_cast<char>(1 + random.below(255)));
  return true;
}

void Drive::rot(const std::string& name, size_t offset) { names_.at(name)->rot(offset); }

void Drive::drop_caches() {
  for (const auto& [name, inode] : names_) inode->uncache();
}

std::vector<std::string> Drive::list() {
  std::vector<std::string> names;
  access([&] {
    for (const auto& [name, inode] : names_) names.push_back(name);
  });
  return names;
}

std::shared_ptr<File> Drive::open(const std::string& name) {
  std::shared_ptr<File> file;
  access([&] {
    if (!names_.contains(name)) change_name({"", name, std::make_shared<Inode>(*this, "")});
    file = names_.at(name);
  });
  return file;
}

std::shared_ptr<File> Drive::open_cached(const std::string& name) {
  std::shared_ptr<File> file;
  access([&] {
    if (names_.contains(name)) file = names_.at(name);
  });
  return file;
}

void Drive::rename(const std::string& from, const std::string& to) {
  access([&] {
    if (!names_.contains(from)) throw Error(Code::kIo, "cannot rename {}: no such file", from);
    change_name({from, to, names_.at(from)});
  });
}

void Drive::remove(const std::string& name) {
  if (conditions_.stuck_files.contains(name)) throw Error(Code::kIo, "cannot remove {}", name);
  access([&] { change_name({name, "", nullptr}); });
}

void Drive::sync_names() {
  sync([&] {
    durable_names_ = names_;
    unsynced_.clear();
  });
}

Duration Drive::waiting_for() const { return env_.now() - read_hangs_since_.value_or(env_.now()); }

uint64_t Drive::free_bytes() {
  access([] {});
  return room();
}

void Drive::change_name(NameChange change) {
  change.apply(names_);
  unsynced_.push_back(std::move(change));
}

// The effect comes at either end of the call, so a crash can fall on either side of it.
void Drive::access(absl::FunctionRef<void()> effect) {
  const bool early = scheduler_.random().chance(0.5);
  if (early) effect();
  scheduler_.spend(conditions_.latency);
  if (!early) effect();
}

void Drive::sync(absl::FunctionRef<void()> effect) {
  ++syncs_;
  while (conditions_.hangs) scheduler_.spend(100ms);
  scheduler_.spend(conditions_.sync_latency);
  if (std::exchange(conditions_.fail_sync, false)) env_.die("a sync failed");
  if (!conditions_.ignore_sync) access(effect);
}

}  // namespace tidecp::sim
