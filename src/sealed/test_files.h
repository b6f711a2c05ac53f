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
  uint64_t read_bytes = 0;
};

// A file that has just been written and opened.
struct Sample {
  explicit Sample(const tensor::CellStore& store, const Policy& policy = {},
                  tensor::Times times = {})
      : identity(write_file(*file, store, times, policy)) {}

  std::shared_ptr<MemoryFile> file = std::make_shared<MemoryFile>();
  Identity identity;
  Reader reader{file, identity};
};

using Dictionaries = std::vector<std::shared_ptr<tensor::Dictionary>>;

inline Dictionaries empty_dictionaries(size_t modes) {
  Dictionaries dictionaries(modes);
  for (auto& dictionary : dictionaries) dictionary = std::make_shared<tensor::Dictionary>();
  return dictionaries;
}

}  // namespace tidecp::sealed
