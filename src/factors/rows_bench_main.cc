// Times the row store as rounds use it: rows_bench [rows] [threads]

#include <algorithm>
#include <random>

#include "base/parallel.h"
#include "factors/rows.h"

namespace tidecp::factors {
namespace {

constexpr size_t kWidth = 32;
constexpr size_t kBatchRows = 100'000;
constexpr size_t kRounds = 200;

// A tenth of the components of each row are nonzero.
Table random_rows(std::vector<Key> keys, std::mt19937_64& random) {
  tensor::Matrix values(keys.size(), kWidth);
  for (size_t i = 0; i < 3 * keys.size(); ++i) {
    values(i / 3, random() % kWidth) = static_cast<float>(random() % 1'000'000);
  }
  return {std::move(keys), std::move(values)};
}

class Step {
 public:
  void time(absl::FunctionRef<void()> body) {
    const Time start = std::chrono::steady_clock::now();
    body();
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start);
    total_ += seconds;
    worst_ = std::max(worst_, seconds);
  }

  void print(std::string_view name, size_t keys) const {
    fmt::print("{:8} {:6.1f} ns a key, worst call {:6.1f} ms\n", name, 1e9 * total_ / keys,
               1e3 * worst_);
  }

 private:
  double total_ = 0;
  double worst_ = 0;
};

void run(size_t size) {
  std::mt19937_64 random(1);
  std::vector<Key> keys(size);
  for (size_t i = 0; i < size; ++i) keys[i].low = i;
  Table table = random_rows(std::move(keys), random);
  Rows rows(1, kWidth);
  Step build, gather, with, patch, top;
  build.time([&] { rows = rows.with(0, table.keys, table.values); });
  build.print("build", size);
  fmt::print("{:.1f} bytes a row\n", static_cast<double>(rows.bytes()) / size);

  tensor::Matrix out;
  for (size_t round = 0; round < kRounds; ++round) {
    keys.assign(kBatchRows, {});
    for (Key& key : keys) key.low = random() % size;
    table = random_rows(keys, random);
    const Rows before = rows;
    gather.time([&] { rows.gather(0, keys, out); });
    with.time([&] { rows = rows.with(0, keys, table.values); });
    patch.time([&] { rows.patch_from(before); });
    top.time([&] {
      for (size_t component = 0; component < kWidth; ++component) rows.top(0, component, 64);
    });
  }
  gather.print("gather", kRounds * kBatchRows);
  with.print("with", kRounds * kBatchRows);
  patch.print("patch", kRounds * kBatchRows);
  top.print("top", kRounds * kBatchRows);
}

}  // namespace
}  // namespace tidecp::factors

int main(int argc, char** argv) {
  tidecp::set_thread_count(argc > 2 ? std::atoi(argv[2]) : 1);
  tidecp::factors::run(argc > 1 ? std::atoll(argv[1]) : 5'000'000);
}
