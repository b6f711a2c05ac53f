#include "engine/files/file_cache.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "env/discard.h"

namespace tidecp::engine {
namespace {

using Layout = CachedFile::Layout;

constexpr Duration kTick = 1s;
constexpr int kTicksBetweenTidyings = 5;
constexpr Duration kBetweenReports = 10s;
constexpr size_t kChunksAtOnce = 32;

// A whole copy has this name, and one with slots has ".part" after it.
std::string stem_of(sealed::Identity identity) {
  return fmt::format("{}{:016x}-{}", FileCache::kPrefix, identity.checksum, identity.bytes);
}

// Writing a file takes seconds of all threads, which a recovery may want meanwhile. So this asks
// before each write whether to go on.
class InsistingFile final : public File {
 public:
  InsistingFile(Env& env, File& file, absl::FunctionRef<void()> insist)
      : env_(env), file_(file), insist_(insist) {}

  uint64_t size() override { return file_.size(); }
  Bytes read(uint64_t offset, size_t size) override { return file_.read(offset, size); }
  void write(uint64_t offset, BytesView bytes) override {
    env_.locked(insist_);
    file_.write(offset, bytes);
  }
  void truncate(uint64_t size) override { file_.truncate(size); }
  void reserve(uint64_t size) override { file_.reserve(size); }
  void sync() override { file_.sync(); }

 private:
  Env& env_;
  File& file_;
  const absl::FunctionRef<void()> insist_;
};

// The indexes are a fifth of a file, so their chunks come only as queries miss them.
void add_keys_and_directory(const sealed::Reader& reader, const CachedFile& file,
                            CachedFile::Chunks& chunks) {
  uint64_t end = 0;
  for (const sealed::Mode& mode : reader.directory().modes) {
    for (const sealed::KeysEntry& keys : mode.keys) {
      file.add_chunks_of({keys.part.offset, keys.part.bytes}, chunks);
    }
    if (!mode.index.empty()) end = mode.index.back().part.end();
  }
  file.add_chunks_of({end, reader.identity().bytes - end}, chunks);
}

}  // namespace

std::set<std::string> FileCache::stems_in(const ledger::Catalog& catalog) {
  std::set<std::string> stems;
  for (const ledger::Saved& saved : catalog.checkpoints) {
    for (const auto& file : saved.checkpoint.files) stems.insert(stem_of(file.identity));
  }
  return stems;
}

FileCache::FileCache(Env& env, ledger::Ledger& ledger, objects::Store& objects, FilePolicy policy,
                     std::function<uint64_t()> spare_bytes)
    : env_(env),
      ledger_(ledger),
      objects_(objects),
      policy_(policy),
      spare_bytes_(std::move(spare_bytes)),
      turn_ended_(env.make_signal()) {}

void FileCache::start(std::function<std::vector<tensor::Tile>()> in_use) {
  const auto tend = [this, in_use = std::move(in_use)]() LOCKED {
    for (uint64_t tick = 1;; ++tick) {
      env_.sleep(kTick);
      if (!ledger_.consensus().caught_up()) continue;
      try {
        if (tick % kTicksBetweenTidyings == 0) {
          follow_catalog();
          remove_unneeded();
          shrink_wasteful(in_use());
        }
        fetch_missed();
      } catch (const Error& error) {
        spdlog::debug("could not tend the copies of sealed files: {}", error.what());
      }
    }
  };
  env_.spawn(tend, Priority::kBackground);
}

// Calls to the disk release the lock, and a file must not be removed just as it is opened.
void FileCache::in_turn(absl::FunctionRef<void()> change) {
  env_.locked([&]() LOCKED {
    turn_ended_->wait_until(kNever, [this]() LOCKED { return !is_changing_names_; });
    is_changing_names_ = true;
    const absl::Cleanup end_turn = [this]() LOCKED {
      is_changing_names_ = false;
      turn_ended_->notify();
    };
    change();
  });
}

std::shared_ptr<const FileCache::Draft> FileCache::write(const tensor::CellStore& store,
                                                         tensor::Times times,
                                                         absl::FunctionRef<void()> insist) {
  Disk& disk = env_.disk();
  std::string name;
  const auto draft = std::make_shared<Draft>();
  in_turn([&]() LOCKED {
    name = fmt::format("{}draft-{}", kPrefix, ++drafts_);
    disk.open(name);
    draft->file = disk.open_cached(name);
    entries_[name].user = draft;
  });
  std::optional<Error> failure;
  try {
    InsistingFile file(env_, *draft->file, insist);
    draft->identity = sealed::write_file(file, store, times, policy_.format);
  } catch (const Error& error) {
    failure = error;
  }
  in_turn([&]() LOCKED {
    if (failure) {
      discard(disk, name);
      throw Error(*failure);
    }
    // If the same cells were sealed before, that copy may be open.
    const std::string stem = stem_of(draft->identity);
    if (!entries_[stem].user.expired()) return;
    discard(disk, stem + ".part");
    disk.rename(name, stem);
    entries_[stem].user = draft;
  });
  return draft;
}

std::shared_ptr<CachedFile> FileCache::open_cached(const ledger::SealedFile& file) {
  const std::string stem = stem_of(file.identity);
  std::shared_ptr<CachedFile> cached;
  in_turn([&]() LOCKED {
    cached = entries_[stem].cached.lock();
    if (cached) return;
    Disk& disk = env_.disk();
    std::shared_ptr<File> local = disk.open_cached(stem);
    const Layout layout = local ? Layout::kWhole : Layout::kSlots;
    if (!local) {
      disk.open(stem + ".part");
      local = disk.open_cached(stem + ".part");
    }
    cached = std::make_shared<CachedFile>(objects_.open(file.extent), file.identity.bytes,
                                          policy_.chunk_bytes, local, layout);
    entries_[stem] = {file, cached, cached, {}, env_.now()};
  });
  return cached;
}

std::shared_ptr<const sealed::Reader> FileCache::open(const ledger::SealedFile& file) {
  const std::string stem = stem_of(file.identity);
  const std::shared_ptr<CachedFile> cached = open_cached(file);
  if (auto reader = locked(env_, [&]() LOCKED { return entries_[stem].reader.lock(); }))
    return reader;
  const auto read_again = [this, stem, cached](const Error& cause, uint64_t offset, size_t size) {
    Bytes bytes = cached->read_again({offset, size});
    report_damage(stem, cause);
    return bytes;
  };
  std::shared_ptr<const sealed::Reader> reader;
  std::optional<Error> damage;
  try {
    reader = std::make_shared<const sealed::Reader>(cached, file.identity, read_again);
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt && error.code() != Code::kIo) throw;
    damage = error;
  }
  if (damage) {
    // A copy with a bad directory is likelier torn or stale throughout than rotten just there.
    cached->doubt({0, file.identity.bytes});
    report_damage(stem, *damage);
    reader = std::make_shared<const sealed::Reader>(cached, file.identity, read_again);
  }
  return locked(env_, [&]() LOCKED {
    const auto earlier = entries_[stem].reader.lock();  // Another task may have been quicker.
    if (!earlier) entries_[stem].reader = reader;
    return earlier ? earlier : reader;
  });
}

std::shared_ptr<const sealed::Reader> FileCache::open_to_keep(const ledger::SealedFile& file) {
  auto reader = open(file);
  Need keys{open_cached(file)};
  add_keys_and_directory(*reader, *keys.file, keys.chunks);
  fetch(keys, [] {});
  return reader;
}

void FileCache::report_damage(const std::string& stem, const Error& cause) {
  env_.locked([&]() LOCKED {
    Entry& entry = entries_.at(stem);
    entry.mending = entry.cached.lock();
    spdlog::trace("{} is damaged: {}", stem, cause.what());
    if (env_.now() < next_report_) return;
    next_report_ = env_.now() + kBetweenReports;
    spdlog::warn("a local copy of sealed cells is damaged, and is fetched again: {}", stem);
  });
}

ledger::SealedFile FileCache::name_of(const tensor::Extent& extent) const {
  return locked(env_,
                [&]() LOCKED { return entries_.at(stem_of(reader_of(extent).identity())).name; });
}

std::map<std::string, FileCache::Need> FileCache::needs_of(
    std::span<const tensor::Tile> tiles) const {
  std::map<std::string, Need> needs;
  for (const tensor::Tile& tile : tiles) {
    for (const auto& extent : tile.extents) {
      const sealed::Reader& reader = reader_of(*extent);
      const std::string stem = stem_of(reader.identity());
      Need& need = needs[stem];
      if (!need.file) {
        need.file = locked(env_, [&]() LOCKED { return entries_.at(stem).cached.lock(); });
        add_keys_and_directory(reader, *need.file, need.chunks);
      }
      const std::vector<uint32_t> pages = reader.pages_meeting(extent->range());
      if (pages.empty()) continue;
      const uint64_t start = reader.directory().pages[pages.front()].part.offset;
      const uint64_t end = reader.directory().pages[pages.back()].part.end();
      need.file->add_chunks_of({start, end - start}, need.chunks);
    }
  }
  return needs;
}

bool FileCache::lacks_any(std::span<const tensor::Tile> tiles) const {
  const std::map<std::string, Need> needs = needs_of(tiles);
  return std::ranges::any_of(std::views::values(needs), [](const Need& need) {
    return !need.file->lacking(need.chunks).empty();
  });
}

void FileCache::copy(std::span<const tensor::Tile> tiles, absl::FunctionRef<void()> insist) {
  for (const auto& [stem, need] : needs_of(tiles)) fetch(need, insist);
}

void FileCache::fetch(const Need& need, absl::FunctionRef<void()> insist) {
  for (CachedFile::Chunks left = need.file->lacking(need.chunks); !left.empty();) {
    env_.locked(insist);
    CachedFile::Chunks some;
    while (!left.empty() && some.size() < kChunksAtOnce) some.insert(left.extract(left.begin()));
    if (!locked(env_, [this]() LOCKED { return has_room(); }) || !need.file->fetch(some)) return;
  }
}

bool FileCache::has_room() const {
  return spare_bytes_() > policy_.spare_share * env_.disk().used_bytes();
}

// A period that is sealed again may give some worker the very file that it had, in a new object.
void FileCache::follow_catalog() {
  for (const ledger::Saved& saved : ledger_.state().catalog.checkpoints) {
    for (const ledger::SealedFile& file : saved.checkpoint.files) {
      const auto found = entries_.find(stem_of(file.identity));
      if (found == entries_.end() || found->second.name.extent == file.extent) continue;
      found->second.name = file;
      if (const auto cached = found->second.cached.lock()) {
        cached->set_origin(objects_.open(file.extent));
      }
    }
  }
}

void FileCache::fetch_missed() {
  const auto is_mending = [](const Entry& entry) { return entry.mending != nullptr; };
  const bool can_mend = std::ranges::any_of(std::views::values(entries_), is_mending) && has_room();
  std::vector<Need> needs;
  for (Entry& entry : std::views::values(entries_)) {
    if (entry.mending && (entry.mending->missed().empty() || !can_mend)) entry.mending.reset();
    if (const auto file = entry.cached.lock()) needs.push_back({file, file->missed()});
  }
  for (const Need& need : needs) {
    if (!need.chunks.empty()) env_.unlocked([&] { fetch(need, [] {}); });
  }
}

// Tiles that were borrowed leave their chunks behind.
void FileCache::shrink_wasteful(std::span<const tensor::Tile> in_use) {
  if (entries_.empty()) return;
  for (const auto& [stem, need] : unlocked(env_, [&] { return needs_of(in_use); })) {
    Time& needed_at = entries_.at(stem).needed_at;
    if (!need.file->is_wasteful(need.chunks.size())) needed_at = env_.now();
    if (env_.now() <= needed_at + policy_.borrowed_life()) continue;
    needed_at = env_.now();
    env_.unlocked([this, &wasteful = need] {
      wasteful.file->clear();
      fetch(wasteful, [] {});
    });
  }
}

void FileCache::remove_unneeded() {
  in_turn([this]() LOCKED {
    const std::vector<std::string> names = env_.disk().list();
    const bool is_roomy = has_room();
    const std::set<std::string> current = stems_in(ledger_.state().catalog);
    std::set<std::string> kept;
    for (const std::string& name : names) {
      if (!name.starts_with(kPrefix)) continue;
      const std::string stem = name.substr(0, name.find('.'));
      const Duration usual_life = name == stem ? policy_.unused_life : policy_.borrowed_life();
      const Duration life = is_roomy ? usual_life : 0s;
      Entry& entry = entries_[stem];
      if (!entry.open_at || !entry.user.expired()) entry.open_at = env_.now();
      if (entry.user.expired() &&
          (!current.contains(stem) || env_.now() >= *entry.open_at + life)) {
        discard(env_.disk(), name);
      } else {
        kept.insert(stem);
      }
    }
    std::erase_if(entries_, [&](const auto& entry) {
      return entry.second.user.expired() && !kept.contains(entry.first);
    });
  });
}

}  // namespace tidecp::engine
