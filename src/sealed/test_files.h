#pragma once

// Sealed files in memory, for tests and for the fuzzer.

#include "sealed/reader.h"
#include "sealed/writer.h"

namespace tidecp::sealed {

class MemoryFile final : public File {
 public:
  explicit MemoryFile(Bytes contents = {}) : bytes(std::move(contents)) {}

  uint64_t size() override { return bytes.size(); }
  Bytes read(uint64_t offset, size_t size) override {
    Bytes found = bytes.substr(std::min<uint64_t>(offset, bytes.size()), size);
    read_bytes += found.size();
    return found;
  }
  void write(uint64_t offset, BytesView written) override {
    bytes.resize(std::max<uint64_t>(bytes.size(), offset + written.size()));
    bytes.replace(offset, written.size(), written);
  }
  void truncate(uint64_t size) override { bytes.resize(size); }
  void reserve(uint64_t /*size*/) override {}
  void sync() override {}

  Bytes bytes;
  std::atomic<uint64_t> read_bytes = 0;
};

// A file that has just been written and opened.
struct Sample {
  explicit Sample(const tensor::CellStore& store, const Policy& policy = {},
                  tensor::Times times = {})
      : identity(write_file(*file, store, times, policy)) {
    file->read_bytes = 0;
  }

  std::shared_ptr<MemoryFile> file = std::make_shared<MemoryFile>();
  Identity identity;
  Reader reader{file, identity};
};

// Writes the store's cells of those times to a file in memory, and opens it.
inline std::shared_ptr<const Reader> written(const tensor::CellStore& store,
                                             tensor::Times times = {}, const Policy& policy = {}) {
  const auto file = std::make_shared<MemoryFile>();
  const Identity identity = write_file(*file, store, times, policy);
  return std::make_shared<Reader>(file, identity);
}

// A file of the store's cells whose checksums match, but in which `early` and the last page have
// changed places. Its list of pages still has the ranges in order.
inline std::shared_ptr<const Reader> with_swapped_pages(const tensor::CellStore& store,
                                                        size_t early = 0) {
  const Sample sound(store, {.page_cells = 60});
  Directory directory = sound.reader.directory();
  std::swap(directory.pages[early].part, directory.pages.back().part);
  std::swap(directory.pages[early].totals, directory.pages.back().totals);
  const auto file = std::make_shared<MemoryFile>(sound.file->bytes);
  for (uint64_t offset = 0; PageEntry & page : directory.pages) {
    file->write(offset, sound.file->read(page.part.offset, page.part.bytes));
    page.part.offset = std::exchange(offset, offset + page.part.bytes);
  }
  const uint64_t end = directory.modes.back().index.back().part.end();
  return std::make_shared<Reader>(file, write_directory(*file, end, directory));
}

}  // namespace tidecp::sealed
