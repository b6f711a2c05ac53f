// Random histories of logs, senders and the cluster. In each, the cluster ends with the rows that
// were written, or a file fails and no row is stored too often. TIDECP_SEEDS sets their number.

#include <gmock/gmock.h>

#include <random>
#include <regex>

#include "tools/ingest/testing.h"

namespace tidecp::ingest {
namespace {

namespace fs = std::filesystem;

using Ports = std::vector<uint64_t>;
using Counts = std::map<uint64_t, int>;

const std::string kHeader = "src,dst,ts,port,count\n";

// A flow is its port. With `has_seconds`, most flows differ in their times too.
std::string rows(const Ports& ports, bool has_seconds) {
  std::string text;
  for (const uint64_t port : ports) {
    text += fmt::format("::1,::2,{},{},123\n", 1'700'000'000 + (has_seconds ? port / 2 : 0), port);
  }
  return text;
}

uint32_t seeds() {
  const char* const named = std::getenv("TIDECP_SEEDS");
  return named != nullptr ? std::stoul(named) : 60;
}

class HistoryTest : public IngestTest {
 protected:
  void begin(uint32_t seed) {
    random_.seed(seed);
    plan_.batch_entries = 3 + below(20);
    plan_.growth_entries = below(100);
    has_seconds_ = below(2) == 0;
    for (const auto& file : fs::directory_iterator(folder_)) fs::remove(file);
    cluster_.clear();
    written_.clear();
    next_port_ = 100;
  }

  size_t below(size_t end) { return random_() % end; }
  std::string new_name() { return fmt::format("{}.csv", files_++); }

  Ports new_flows(size_t count) {
    Ports ports;
    while (ports.size() < count) ports.push_back(next_port_++);
    return ports;
  }

  std::string record(const Ports& ports) {
    for (const uint64_t port : ports) ++written_[port];
    return rows(ports, has_seconds_);
  }

  // One run, or two at once. They may be killed, and the cluster may be backed up or restored.
  void run_roughly() {
    cluster_.answers_left = below(3) == 0 ? below(6) : 1 << 30;
    const size_t event = below(8);
    {
      const std::jthread rival([&, races = below(3) == 0] {
        if (races) run(cluster_);
      });
      const std::jthread operator_([&, pause = below(2000) * 1us] {
        std::this_thread::sleep_for(pause);
        if (event == 0) cluster_.back_up();
        if (event == 1) cluster_.restore();
      });
      run(cluster_);
    }
    cluster_.answers_left = 1 << 30;
  }

  Counts stored() {
    const tensor::Entries all = cluster_.all();
    Counts counts;
    for (size_t i = 0; i < all.size(); ++i) ++counts[all.keys[flows::kPort][i].low];
    return counts;
  }

  bool has_false_row() {
    return std::ranges::any_of(stored(), [&](auto it) { return it.second > written_[it.first]; });
  }

  FakeCluster cluster_;
  std::mt19937 random_;
  bool has_seconds_ = false;
  Counts written_;
  uint64_t next_port_ = 0;
  int files_ = 0;
};

// A log that grows by any number of bytes, rotates, and is copied and joined.
class RotatingLog : public HistoryTest {
 protected:
  void grow(bool to_the_end) {
    text_ += record(new_flows(1 + below(below(3) == 0 ? 40 : 4)));
    const size_t size = text_.size() - (to_the_end ? 0 : below(text_.size() - flushed_));
    append("live.csv", text_.substr(flushed_, size - flushed_));
    flushed_ = size;
  }

  void rotate() {
    grow(true);
    if (below(2) == 0) {
      fs::rename(folder_ / "live.csv", folder_ / new_name());
    } else {
      append_gzip(new_name() + ".gz", text_);
      write("live.csv", "");
    }
    finished_.push_back(std::exchange(text_, kHeader));
    flushed_ = 0;
  }

  void join() {
    std::string text = kHeader;
    const bool with_headers = below(2) == 0;
    std::ranges::shuffle(finished_, random_);
    for (size_t i = 0; i < std::min(2 + below(3), finished_.size()); ++i) {
      text += finished_[i].substr(with_headers ? 0 : kHeader.size());
    }
    write(new_name(), text);
  }

  void act() {
    const size_t action = below(10);
    if (action < 5) grow(false);
    if (action == 5 || action == 6) rotate();
    if (action == 7 && !finished_.empty()) join();
    if (action == 8 && !finished_.empty()) write(new_name(), finished_[below(finished_.size())]);
    if (action == 9) write(new_name(), text_.substr(0, text_.rfind('\n', below(flushed_ + 1)) + 1));
  }

  std::vector<std::string> finished_;
  std::string text_;  // Of the live log, of which `flushed_` bytes are in its file.
  size_t flushed_ = 0;
};

TEST_F(RotatingLog, HasEveryRowCountedOnceAndOnlyTinyCopiesFail) {
  for (uint32_t seed = 0; seed < seeds(); ++seed) {
    SCOPED_TRACE(seed);
    begin(seed);
    finished_.clear();
    text_ = kHeader;
    flushed_ = 0;
    for (int step = 0; step < 25; ++step) {
      act();
      if (below(2) == 0) run_roughly();
    }
    grow(true);
    // A copy of a few rows of one second may as well be another collector's log.
    const uint64_t failed = run(cluster_).failed_files;
    const std::regex tiny_copy("([^\n]*): error: its rows equal the first of");
    std::set<std::string> named;
    for (std::sregex_iterator it(messages_.begin(), messages_.end(), tiny_copy), end; it != end;
         ++it) {
      std::ifstream file((*it)[1]);
      EXPECT_LE(std::count(std::istreambuf_iterator(file), {}, '\n'), has_seconds_ ? 3 : 8);
      named.insert((*it)[1]);
    }
    ASSERT_EQ(failed, named.size()) << messages_;
    ASSERT_EQ(stored(), written_) << messages_;
  }
}

// Folders of short logs, which come one by one or together.
class ShortLogs : public HistoryTest {
 protected:
  // Returns how many folders in a hundred were refused. A log that is the start of another reads as
  // its copy, so no folder has one unless logs go by their names.
  double refusals(const std::function<Ports()>& draw) {
    uint32_t refused = 0;
    for (uint32_t seed = 0; seed < seeds(); ++seed) {
      begin(seed);
      std::vector<Ports> logs;
      for (size_t count = 2 + below(5); logs.size() < count;) {
        const Ports log = draw();
        const auto is_alike = [&](const Ports& other) {
          const auto [own, others] = std::ranges::mismatch(log, other);
          return own == log.end() || others == other.end();
        };
        if (!plan_.by_name && std::ranges::any_of(logs, is_alike)) continue;
        logs.push_back(log);
        write(new_name(), kHeader + record(log));
        if (below(3) == 0) run_roughly();
      }
      const bool has_failed = run(cluster_).failed_files > 0;
      refused += has_failed;
      EXPECT_FALSE(has_false_row()) << seed;
      if (!has_failed) EXPECT_EQ(stored(), written_) << seed;
    }
    fmt::print("{} of {} folders were refused\n", refused, seeds());
    return 100.0 * refused / seeds();
  }

  Ports equal_lines(size_t least) {
    Ports ports(least + below(30));
    for (uint64_t& port : ports) port = below(4);
    return ports;
  }
};

TEST_F(ShortLogs, OfDistinctRowsAreNeverRefused) {
  EXPECT_EQ(refusals([&] { return new_flows(1 + below(12)); }), 0);
}

TEST_F(ShortLogs, ThatBeginWithTheSameLinesAreNeverRefused) {
  const auto draw = [&] {
    Ports ports = new_flows(2 + below(12));
    for (size_t i = 0, equal = below(3); i < equal && i + 1 < ports.size(); ++i) ports[i] = i;
    return ports;
  };
  EXPECT_EQ(refusals(draw), 0);
}

TEST_F(ShortLogs, ThatRepeatAFewLinesAreSeldomRefused) {
  EXPECT_LE(refusals([&] { return equal_lines(6); }), 5);
}

TEST_F(ShortLogs, ThatMayBeEqualAreNeverRefusedByName) {
  plan_.by_name = true;
  EXPECT_EQ(refusals([&] { return below(2) == 0 ? equal_lines(1) : Ports(1 + below(3)); }), 0);
}

}  // namespace
}  // namespace tidecp::ingest
