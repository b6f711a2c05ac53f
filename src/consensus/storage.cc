#include "consensus/storage.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/wire.h"
#include "consensus/upgrade.h"
#include "env/numbered_files.h"

namespace tidecp::consensus {
namespace {

// Format 3 only adds the cluster's former ids to a snapshot.
constexpr uint32_t kFormat = 3;
constexpr std::array kNames = {"control-a", "control-b"};
constexpr std::string_view kGenerationPrefix = "generation-";
constexpr uint64_t kSpareBytes = 2 << 20;

// The first frame of a file, after the format's number. The salt starts a new chain, which frames
// left from the file's earlier use do not continue. It also begins each later write to the file.
struct Header {
  uint64_t generation = 0;
  uint64_t salt = 0;
};

constexpr size_t kBytesBesideState = 64 << 10;  // In a usual snapshot, at most.

// A frame is its body, as a string, and then the checksum of all bodies so far.
void put_frame(wire::Writer& out, uint64_t& chain, const Bytes& body) {
  chain = checksum(body, chain);
  out.put(body);
  out.raw(&chain, sizeof chain);
}

BytesView get_frame(wire::Reader& in, uint64_t& chain) {
  const BytesView body = in.raw(in.count());
  chain = checksum(body, chain);
  if (std::memcmp(in.raw(sizeof chain).data(), &chain, sizeof chain) != 0) {
    throw Error(Code::kCorrupt, "a frame fails its checksum");
  }
  return body;
}

// What the witness holds.
struct Testimony {
  uint64_t chain = 0;
  Soundness soundness = Soundness::kDamaged;
  wire::Added<uint64_t> generation;
};

std::optional<Testimony> decode_testimony(const std::optional<Bytes>& bytes) {
  try {
    return bytes ? std::optional(wire::decode<Testimony>(*bytes)) : std::nullopt;
  } catch (const Error&) {
    return Testimony();
  }
}

Bytes mark_of(uint64_t salt) { return {reinterpret_cast<const char*>(&salt), sizeof salt}; }

struct Contents {
  Header header;                 // Of generation zero if it cannot be read.
  Write write;                   // With no snapshot if the file is of no use.
  std::vector<uint64_t> chains;  // After each write.
  bool rotten = false;  // A write is unreadable that has a mark after it, and so was synced.
};

Contents parse(BytesView bytes) {
  Contents contents;
  wire::Reader in(bytes);
  uint64_t chain = 1;
  BytesView unread = bytes;
  try {
    wire::Reader first(get_frame(in, chain));
    const bool old = first.format("the control log", 1, kFormat, Code::kInvalid) == 1;
    contents.header = first.get<Header>();
    const auto decode_snapshot = old ? upgrade_snapshot : wire::decode<Snapshot>;
    const auto decode_update = old ? upgrade_update : wire::decode<Update>;
    const auto snapshot = std::make_shared<Snapshot>(decode_snapshot(get_frame(in, chain)));
    Write write{snapshot, {.first = snapshot->last.index + 1}};
    write.merge(decode_update(get_frame(in, chain)));
    contents.write = std::move(write);
    while (true) {
      contents.chains.push_back(chain);
      unread = in.rest();
      if (!old) in.raw(sizeof(Header::salt));
      contents.write.merge(decode_update(get_frame(in, chain)));
    }
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
  }
  contents.rotten = contents.header.generation > 0 &&
                    unread.find(mark_of(contents.header.salt), 1) != unread.npos;
  return contents;
}

std::string generation_name(uint64_t generation) {
  return fmt::format("{}{}", kGenerationPrefix, generation);
}

// Running out of room is no reason to fail a write that is durable.
void unless_full(absl::FunctionRef<void()> body) {
  try {
    body();
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;
  }
}

}  // namespace

Write Storage::load() {
  const std::optional<Testimony> testimony = decode_testimony(env_.witness().read());
  Write stored;
  bool witnessed = false;
  uint64_t rotten_generation = 0;
  for (size_t i = 0; i < files_.size(); ++i) {
    files_[i] = env_.disk().open_vital(kNames[i]);
    files_[i]->sync();  // The last boot may have died between a write and its sync.
    Contents contents = parse(files_[i]->read(0, files_[i]->size()));
    witnessed |= testimony && std::ranges::count(contents.chains, testimony->chain) > 0;
    if (contents.rotten)
      rotten_generation = std::max(rotten_generation, contents.header.generation);
    if (!contents.write.snapshot || contents.header.generation <= generation_) continue;
    current_ = i;
    generation_ = contents.header.generation;
    chain_ = contents.chains.back();
    stored = std::move(contents.write);
  }
  env_.disk().sync_names();

  uint64_t marked_generation = 0;
  // There are several only if a backup was copied over the folder.
  for (const uint64_t generation : numbered_files(env_.disk(), kGenerationPrefix)) {
    marked_generation = std::max(marked_generation, generation);
  }
  // A folder that has run at another path meanwhile is ahead of the witness of this one.
  const uint64_t testified_generation = testimony ? testimony->generation.value : 0;
  const bool outlived =
      !witnessed && 0 < testified_generation && testified_generation < generation_;
  has_witness_ = testimony && !outlived;
  const bool went_back = has_witness_ ? !witnessed : rotten_generation >= generation_;

  // Only a welcome improves the soundness. A restart that did would launder a rollback.
  Soundness& soundness = stored.update.soundness;
  if (went_back || marked_generation > generation_ || env_.disk().is_copy()) {
    soundness = Soundness::kDamaged;
  } else if (has_witness_) {
    soundness = std::min(soundness, testimony->soundness);
  } else if (!trusts_reboots_) {
    soundness = std::min(soundness, Soundness::kUnproven);
  }
  // The next file supersedes whatever was lost.
  generation_ = std::max({generation_, rotten_generation, marked_generation, testified_generation});
  testify(soundness);
  return stored;
}

void Storage::write(const Write& write) {
  write.snapshot ? start_file(write) : append(write.update);
  testify(write.update.soundness);
  mark_end();
  if (sealed_) return;
  // The log itself now says whether this disk is damaged, so the sign of a copy can go.
  unless_full([&] {
    env_.disk().seal();
    sealed_ = true;
  });
}

bool Storage::is_intact() {
  if (end_ == 0) return true;
  const uint64_t generation = generation_;
  const uint64_t chain = chain_;
  const uint64_t end = end_;
  try {
    const std::shared_ptr<File> file = env_.disk().open_vital(kNames[current_]);
    file->uncache();
    const Bytes bytes = file->read(0, end);
    const auto chains = unlocked(env_, [&] { return parse(bytes).chains; });
    if (!chains.empty() && chains.back() == chain) return true;
  } catch (const Error& error) {
    spdlog::warn("{}", error.what());
  }
  return generation_ != generation;  // A newer file has taken over meanwhile.
}

// A damaged disk leaves the witness to the true folder, which may yet be put back. That forgets
// nothing that counted: whatever a damaged disk helps to agree, a majority of others holds too.
void Storage::testify(Soundness soundness) {
  if (soundness == Soundness::kDamaged) return;
  env_.witness().write(wire::encode(Testimony{chain_, soundness, {generation_}}));
}

void Storage::append(const Update& update) {
  check(end_ > 0, "a boot's first write has a snapshot");
  wire::Writer out;
  uint64_t chain = chain_;
  put_frame(out, chain, wire::encode(update));
  const Bytes bytes = mark_of(salt_) + out.take();
  if (end_ + bytes.size() + kSpareBytes / 2 > reserved_) reserve(end_ + bytes.size() + kSpareBytes);
  files_[current_]->write(end_, bytes);
  files_[current_]->sync();
  end_ += bytes.size();
  chain_ = chain;
}

void Storage::start_file(const Write& write) {
  const Header header{generation_ + 1, env_.random()};
  uint64_t chain = 1;
  const Bytes bytes = unlocked(env_, [&] {
    // Room is made at once, since growing would hold a large snapshot several times more.
    wire::Writer snapshot;
    snapshot.reserve(write.snapshot->state.size() + kBytesBesideState);
    snapshot.put(*write.snapshot);
    const Bytes update = wire::encode(write.update);
    wire::Writer out;
    out.reserve(snapshot.size() + update.size() + kBytesBesideState);
    put_frame(out, chain, wire::encode(std::pair(kFormat, header)));
    put_frame(out, chain, snapshot.take());
    put_frame(out, chain, update);
    return out.take();
  });
  // By its name again, in case the file was removed.
  files_[1 - current_] = env_.disk().open_vital(kNames[1 - current_]);
  // The log grows to about the size of its snapshot before the next is taken.
  reserve(2 * bytes.size() + kSpareBytes);
  File& file = *files_[1 - current_];
  file.write(0, bytes);
  file.sync();
  current_ = 1 - current_;
  generation_ = header.generation;
  salt_ = header.salt;
  end_ = bytes.size();
  chain_ = chain;
  mark_generation();
}

// It needs no sync, and the next write begins with the same bytes.
void Storage::mark_end() {
  unless_full([&] { files_[current_]->write(end_, mark_of(salt_)); });
}

void Storage::mark_generation() {
  Disk& disk = env_.disk();
  const std::string name = generation_name(generation_);
  unless_full([&] {
    const std::vector<uint64_t> earlier = numbered_files(disk, kGenerationPrefix);
    if (earlier.empty()) disk.open(name);
    for (const uint64_t generation : earlier) disk.rename(generation_name(generation), name);
  });
  disk.sync_names();
}

void Storage::reserve(uint64_t size) {
  if (size <= reserved_) return;
  // The room that was reserved earlier is for the case of a full disk.
  unless_full([&] {
    for (const auto& file : files_) file->reserve(size);
    reserved_ = size;
  });
}

}  // namespace tidecp::consensus
