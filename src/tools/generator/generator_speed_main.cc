// Times the generator and both batch bodies, on one core.

#include <ctime>

#include "flows/batch.h"
#include "tools/generator/stream.h"

int main() {
  using namespace tidecp;
  const auto time = [](std::string_view name, auto step) {
    const std::clock_t start = std::clock();
    size_t entries = 0;
    for (uint64_t number = 0; number < 1000; ++number) entries += step(number);
    fmt::print("{:<14} {:5.1f}M entries/s\n", name,
               1e-6 * entries * CLOCKS_PER_SEC / (std::clock() - start));
  };
  const generator::Stream stream({.entries = 46'000'000'000});
  time("generate", [&](uint64_t number) { return stream.batch(number * 4000).size(); });

  const tensor::Entries entries = stream.batch(2'000'000);
  const Bytes csv = flows::encode_csv({}, entries);
  const Bytes binary = flows::encode_binary({}, entries);
  time("encode csv",
       [&](uint64_t) { return flows::encode_csv({}, entries) == csv ? entries.size() : 0; });
  time("encode binary",
       [&](uint64_t) { return flows::encode_binary({}, entries) == binary ? entries.size() : 0; });
  time("decode csv", [&](uint64_t) { return flows::decode_csv({}, {}, csv).size(); });
  time("decode binary", [&](uint64_t) { return flows::decode_binary({}, {}, binary).size(); });
  fmt::print("bytes an entry: csv {}, binary {}\n", csv.size() / entries.size(),
             binary.size() / entries.size());
}
