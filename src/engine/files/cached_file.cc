#include "engine/files/cached_file.h"

#include <numeric>
#include <utility>

#include "base/error.h"

namespace tidecp::engine {

CachedFile::CachedFile(std::shared_ptr<File> origin, uint64_t bytes, size_t chunk_bytes,
                       std::shared_ptr<File> local, Layout layout)
    : local_(std::move(local)),
      bytes_(bytes),
      chunk_bytes_(chunk_bytes),
      layout_(layout),
      origin_(std::move(origin)),
      chunks_((bytes + chunk_bytes - 1) / chunk_bytes),
      table_bytes_(layout == Layout::kSlots ? chunks_.size() * sizeof(uint32_t) : 0) {
  try {
    read_table();
  } catch (const Error&) {
    slots_ = 0;  // What cannot be read is written over.
  }
}

void CachedFile::refuse_change() { throw Error(Code::kIo, "a sealed file cannot be changed"); }

std::shared_ptr<File> CachedFile::origin() const {
  const std::lock_guard lock(mutex_);
  return origin_;
}

void CachedFile::set_origin(std::shared_ptr<File> origin) {
  const std::lock_guard lock(mutex_);
  origin_.swap(origin);
}

// The table counts slots from 1, so that a hole in the file names none.
void CachedFile::read_table() {
  const uint64_t size = local_->size();
  if (size == 0) return;
  std::vector<uint32_t> table(chunks_.size());
  if (layout_ == Layout::kWhole) {
    std::iota(table.begin(), table.end(), 1);
  } else {
    local_->read(0, table_bytes_).copy(reinterpret_cast<char*>(table.data()), table_bytes_);
  }
  std::set<uint32_t> taken;
  for (uint32_t chunk = 0; chunk < table.size(); ++chunk) {
    if (table[chunk] == 0) continue;
    const uint32_t slot = table[chunk] - 1;
    if (offset_of(slot) + range_of(chunk).size > size || !taken.insert(slot).second) {
      missed_.insert(chunk);
      continue;
    }
    chunks_[chunk] = {slot, true};
    slots_ = std::max(slots_, slot + 1);
  }
  // A read that lacks one chunk goes to the origin whole, and would never check that one's
  // neighbours.
  if (!missed_.empty()) doubt({0, bytes_});
}

ByteRange CachedFile::range_of(uint32_t chunk) const {
  const uint64_t offset = uint64_t{chunk} * chunk_bytes_;
  return {offset, std::min<uint64_t>(chunk_bytes_, bytes_ - offset)};
}

void CachedFile::add_chunks_of(ByteRange range, Chunks& chunks) const {
  const uint64_t end = std::min(range.offset + range.size, bytes_);
  for (uint64_t chunk = range.offset / chunk_bytes_; chunk * chunk_bytes_ < end; ++chunk) {
    chunks.insert(chunks.end(), chunk);
  }
}

// The pieces of the local file that make up the range. There are none unless it has all of them.
std::vector<ByteRange> CachedFile::locate(ByteRange range) const {
  const uint64_t end = std::min(range.offset + range.size, bytes_);
  std::vector<ByteRange> pieces;
  const std::lock_guard lock(mutex_);
  for (uint64_t at = range.offset; at < end;) {
    const Chunk& chunk = chunks_[at / chunk_bytes_];
    if (!chunk.is_held) return {};
    const uint64_t offset = offset_of(*chunk.slot) + at % chunk_bytes_;
    if (pieces.empty() || pieces.back().offset + pieces.back().size != offset) {
      pieces.push_back({offset, 0});
    }
    const size_t size = std::min<uint64_t>(end - at, chunk_bytes_ - at % chunk_bytes_);
    pieces.back().size += size;
    at += size;
  }
  return pieces;
}

std::optional<Bytes> CachedFile::read_locally(ByteRange range) {
  const std::vector<ByteRange> pieces = locate(range);
  if (pieces.empty()) {
    const std::lock_guard lock(mutex_);
    Chunks wanted;
    add_chunks_of(range, wanted);
    std::ranges::copy_if(wanted, std::inserter(missed_, missed_.end()),
                         [this](uint32_t chunk) { return !chunks_[chunk].is_held; });
    return std::nullopt;
  }
  Bytes bytes = local_->read(pieces[0].offset, pieces[0].size);
  for (const auto [offset, size] : std::span(pieces).subspan(1))
    bytes += local_->read(offset, size);
  return bytes;
}

Bytes CachedFile::read(uint64_t offset, size_t size) {
  std::optional<Bytes> bytes = read_locally({offset, size});
  return bytes ? *std::move(bytes) : origin()->read(offset, size);
}

std::vector<Bytes> CachedFile::read_many(std::span<const ByteRange> ranges) {
  std::vector<Bytes> all(ranges.size());
  std::vector<size_t> places;
  std::vector<ByteRange> remote;
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (std::optional<Bytes> bytes = read_locally(ranges[i])) {
      all[i] = *std::move(bytes);
    } else {
      places.push_back(i);
      remote.push_back(ranges[i]);
    }
  }
  if (remote.empty()) return all;
  std::vector<Bytes> fetched = origin()->read_many(remote);
  for (size_t i = 0; i < places.size(); ++i) all[places[i]] = std::move(fetched[i]);
  return all;
}

void CachedFile::read_ahead(uint64_t offset, size_t size) {
  for (const ByteRange piece : locate({offset, size})) local_->read_ahead(piece.offset, piece.size);
}

void CachedFile::doubt(ByteRange range) {
  Chunks doubted;
  add_chunks_of(range, doubted);
  const std::lock_guard lock(mutex_);
  for (const uint32_t chunk : doubted) {
    if (std::exchange(chunks_[chunk].is_held, false)) missed_.insert(chunk);
  }
}

Bytes CachedFile::read_again(ByteRange range) {
  doubt(range);
  return origin()->read(range.offset, range.size);
}

CachedFile::Chunks CachedFile::lacking(Chunks chunks) const {
  const std::lock_guard lock(mutex_);
  std::erase_if(chunks, [this](uint32_t chunk) { return chunks_[chunk].is_held; });
  return chunks;
}

CachedFile::Chunks CachedFile::missed() const {
  const std::lock_guard lock(mutex_);
  return missed_;
}

bool CachedFile::fetch(const Chunks& chunks) {
  std::vector<ByteRange> ranges;
  for (const uint32_t chunk : lacking(chunks)) ranges.push_back(range_of(chunk));
  if (ranges.empty()) return true;
  const std::vector<Bytes> fetched = origin()->read_many(ranges);
  for (size_t i = 0; i < ranges.size(); ++i) {
    if (!store(ranges[i].offset / chunk_bytes_, fetched[i])) return false;
  }
  return true;
}

bool CachedFile::store(uint32_t chunk, BytesView bytes) {
  std::unique_lock lock(mutex_);
  if (!chunks_[chunk].slot) chunks_[chunk].slot = layout_ == Layout::kWhole ? chunk : slots_++;
  const uint32_t slot = *chunks_[chunk].slot;
  lock.unlock();
  try {
    local_->write(offset_of(slot), bytes);
    const uint32_t entry = slot + 1;
    if (layout_ == Layout::kSlots) {
      local_->write(chunk * sizeof entry, {reinterpret_cast<const char*>(&entry), sizeof entry});
    }
  } catch (const Error&) {
    return false;
  }
  lock.lock();
  if (chunks_[chunk].slot == slot) chunks_[chunk].is_held = true;
  missed_.erase(chunk);
  return true;
}

bool CachedFile::is_wasteful(size_t needed_chunks) const {
  const std::lock_guard lock(mutex_);
  return layout_ == Layout::kSlots && slots_ > 2 * needed_chunks;
}

// A read or a fetch that is under way may then meet the wrong bytes, which fail their check.
void CachedFile::clear() {
  {
    const std::lock_guard lock(mutex_);
    std::ranges::fill(chunks_, Chunk());
    slots_ = 0;
  }
  local_->truncate(0);
}

}  // namespace tidecp::engine
