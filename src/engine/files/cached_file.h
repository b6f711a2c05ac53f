#pragma once

#include <mutex>
#include <set>
#include <span>

#include "env/env.h"

namespace tidecp::engine {

// An immutable file whose *origin* is elsewhere, and of which the local disk holds some *chunks*. A
// read takes from the origin what the disk lacks.
//
// The local file is never synced or trusted. So the caller checks all that it reads, and calls
// read_again() where a check fails. Any thread may use it, without the node's lock.
class CachedFile final : public File {
 public:
  enum class Layout : uint8_t {
    kWhole,  // The local file is a plain copy.
    kSlots,  // It has four bytes for each chunk, which name its slot, and then the slots.
  };

  using Chunks = std::set<uint32_t>;

  // It reads which chunks the local file has.
  CachedFile(std::shared_ptr<File> origin, uint64_t bytes, size_t chunk_bytes,
             std::shared_ptr<File> local, Layout layout);

  uint64_t size() override { return bytes_; }
  Bytes read(uint64_t offset, size_t size) override;
  std::vector<Bytes> read_many(std::span<const ByteRange> ranges) override;
  void read_ahead(uint64_t offset, size_t size) override;
  void write(uint64_t /*offset*/, BytesView /*bytes*/) override { refuse_change(); }
  void truncate(uint64_t /*size*/) override { refuse_change(); }
  void reserve(uint64_t /*size*/) override { refuse_change(); }
  void sync() override {}

  // These no longer count on the local copy of those bytes. The second reads them from the origin.
  void doubt(ByteRange range);
  Bytes read_again(ByteRange range);

  // The same bytes have been stored again.
  void set_origin(std::shared_ptr<File> origin);

  void add_chunks_of(ByteRange range, Chunks& chunks) const;
  Chunks lacking(Chunks chunks) const;

  // The chunks that reads have missed, and that are not fetched yet.
  Chunks missed() const;

  // Copies those of the chunks that the disk lacks. Returns false if the disk would not take one,
  // and throws what the origin throws.
  bool fetch(const Chunks& chunks);

  // Whether a local file of slots is over twice as large as so many chunks need.
  bool is_wasteful(size_t needed_chunks) const;
  void clear();

 private:
  struct Chunk {
    std::optional<uint32_t> slot;
    bool is_held = false;
  };

  [[noreturn]] static void refuse_change();
  std::shared_ptr<File> origin() const;
  ByteRange range_of(uint32_t chunk) const;
  uint64_t offset_of(uint32_t slot) const { return table_bytes_ + uint64_t{slot} * chunk_bytes_; }
  void read_table();
  std::vector<ByteRange> locate(ByteRange range) const;
  std::optional<Bytes> read_locally(ByteRange range);
  bool store(uint32_t chunk, BytesView bytes);

  const std::shared_ptr<File> local_;
  const uint64_t bytes_;
  const size_t chunk_bytes_;
  const Layout layout_;

  mutable std::mutex mutex_;  // Guards the next four, and is never held while a file is used.
  std::shared_ptr<File> origin_;
  std::vector<Chunk> chunks_;
  uint32_t slots_ = 0;
  Chunks missed_;

  const uint64_t table_bytes_;
};

}  // namespace tidecp::engine
