#include "consensus/storage.h"

#include "base/bytes.h"
#include "base/wire.h"

namespace tidecp::consensus {
namespace {

constexpr uint32_t kFormat = 1;
constexpr std::array kNames = {"control-a", "control-b"};
constexpr uint64_t kSpareBytes = 2 << 20;

// The first frame of a file, after the format's number. The salt starts a new chain, which frames
// left from the file's earlier use do not continue.
struct Header {
  uint64_t generation = 0;
  uint64_t salt = 0;
};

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

struct Contents {
  uint64_t generation = 0;  // Zero if the file is of no use.
  Write write;
};

Contents parse(BytesView bytes) {
  Contents contents;
  wire::Reader in(bytes);
  uint64_t chain = 1;
  try {
    wire::Reader first(get_frame(in, chain));
    first.format("the control log", 1, kFormat, Code::kInvalid);
    const auto header = first.get<Header>();
    const auto snapshot = std::make_shared<Snapshot>(wire::decode<Snapshot>(get_frame(in, chain)));
    Write write{snapshot, {.first = snapshot->last.index + 1}};
    write.merge(wire::decode<Update>(get_frame(in, chain)));
    contents = {header.generation, std::move(write)};
    while (true) contents.write.merge(wire::decode<Update>(get_frame(in, chain)));
  } catch (const Error& error) {
    if (error.code() != Code::kCorrupt) throw;
  }
  return contents;
}

}  // namespace

Write Storage::load() {
  Write stored;
  for (size_t i = 0; i < files_.size(); ++i) {
    files_[i] = env_.disk().open(kNames[i]);
    files_[i]->sync();  // The last boot may have died between a write and its sync.
    Contents contents = parse(files_[i]->read(0, files_[i]->size()));
    if (contents.generation <= generation_) continue;
    current_ = i;
    generation_ = contents.generation;
    stored = std::move(contents.write);
  }
  env_.disk().sync_names();
  return stored;
}

void Storage::write(const Write& write) {
  if (write.snapshot) return start_file(write);
  check(end_ > 0, "a boot's first write has a snapshot");
  wire::Writer out;
  uint64_t chain = chain_;
  put_frame(out, chain, wire::encode(write.update));
  const Bytes bytes = out.take();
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
    wire::Writer out;
    put_frame(out, chain, wire::encode(std::pair(kFormat, header)));
    put_frame(out, chain, wire::encode(*write.snapshot));
    put_frame(out, chain, wire::encode(write.update));
    return out.take();
  });
  // The log grows to about the size of its snapshot before the next is taken.
  reserve(2 * bytes.size() + kSpareBytes);
  File& file = *files_[1 - current_];
  file.write(0, bytes);
  file.sync();
  current_ = 1 - current_;
  generation_ = header.generation;
  end_ = bytes.size();
  chain_ = chain;
}

void Storage::reserve(uint64_t size) {
  if (size <= reserved_) return;
  try {
    for (const auto& file : files_) file->reserve(size);
    reserved_ = size;
  } catch (const Error& error) {
    if (error.code() != Code::kFull) throw;  // The room reserved earlier is for this very case.
  }
}

}  // namespace tidecp::consensus
