// What the logs of a hundred sensors with five-minute files cost the ledger, by its retention.

#include <fmt/format.h>

#include "cluster/ledger/formats/formats.h"
#include "cluster/ledger/lone_ledger.h"
#include "cluster/ledger/whole_coverage.h"

namespace tidecp::ledger {
namespace {

constexpr uint64_t kSensors = 100;
constexpr uint64_t kFileSeconds = 300;
constexpr uint64_t kFirstSecond = 1'700'002'800;

double milliseconds(auto work) {
  const Time start = std::chrono::steady_clock::now();
  work();
  return 1000 * to_seconds(std::chrono::steady_clock::now() - start);
}

std::string name_of(uint64_t file) {
  return fmt::format("sensor-{}:{:016x}:0", file % kSensors, mix(file));
}

void report_reads(const State& state, uint64_t files, uint64_t now) {
  const Version latest = state.latest_version();
  const size_t bytes = encode_snapshot(state).size();
  std::function<Bytes()> finish;
  Bytes snapshot;
  const double locked = milliseconds([&] { finish = begin_snapshot(state, bytes); });
  const double writing = milliseconds([&] { snapshot = finish(); });
  fmt::print(
      "  snapshot: {:.1f} MB, {:.1f} ms under the lock, {:.1f} ms without, {:.1f} ms to read\n",
      bytes / 1e6, locked, writing, milliseconds([&] { decode_snapshot(snapshot); }));
  fmt::print("  listing: {:.3f} ms for one log, and {:.3f} ms for a sensor's last hour\n",
             milliseconds([&] { state.cursors.list({.prefix = name_of(files - 1)}); }),
             milliseconds([&] { state.cursors.list({"sensor-7:", now - 3600, now}); }));
  fmt::print("  coverage: {:.1f} ms whole, and {:.3f} ms from the version before\n",
             milliseconds([&] { whole_coverage(state, latest); }),
             milliseconds([&] { Producers(state).changes(latest - 1, latest); }));
}

// With 0 hours, nothing expires.
void measure(uint64_t files, uint64_t hours) {
  LoneLedger ledger;
  double all = 0;
  double slowest = 0;
  size_t most_cursors = 0;
  uint64_t now = kFirstSecond;
  for (uint64_t file = 0; file < files; now += kFileSeconds) {
    std::vector<LoneLedger::Sent> sent;
    for (; sent.size() < kSensors; ++file) {
      std::string cursor;
      for (uint64_t part = 0; part < 6; ++part) cursor += fmt::format("{:016x}.", mix(file + part));
      sent.push_back({{name_of(file), 0}, {{.cursor = cursor, .time = now, .last_row = now}}});
    }
    const double took = milliseconds([&] {
      check(ledger.offer(sent) == kSensors, "every file is admitted");
      ledger.publish(hours == 0 ? 0 : (now / 3600 - hours + 1) * 3600);
    });
    all += took;
    slowest = std::max(slowest, took);
    most_cursors = std::max(most_cursors, ledger.state.cursors.cursors.size());
  }
  fmt::print(
      "{} files, {} hours: at most {} cursors, {:.1f} us a file, slowest version {:.1f} ms\n",
      files, hours, most_cursors, 1000 * all / files, slowest);
  report_reads(ledger.state, files, now);
}

}  // namespace
}  // namespace tidecp::ledger

int main() {
  for (const uint64_t hours : {24, 720, 0}) tidecp::ledger::measure(5'000'000, hours);
}
