#pragma once

// What the tests of this folder share.

#include <gtest/gtest.h>
#include <unistd.h>
#include <zlib.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "flows/batch.h"
#include "flows/unsure.h"
#include "tools/ingest/ingest.h"
#include "tools/ingest/send/dry_run.h"

namespace tidecp::ingest {

// A cluster that can lose its answers, and be restored from a backup.
class FakeCluster : public DryRun {
 public:
  FakeCluster() : DryRun([this](const tensor::Entries& entries) { all_.append(entries); }) {}

  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override {
    DryRun::put(slot, cursor, time, entries, can_split);
    if (!entries.empty() && --answers_left < 0) {
      throw Error(Code::kUnavailable, "stored, but the answer was lost");
    }
    return {};
  }

  tensor::Entries all() {
    const std::lock_guard lock(mutex_);
    return all_;
  }

  // The entries that are not unsure.
  size_t counted() {
    const tensor::Entries entries = all();
    return entries.size() - count_unsure({}, entries);
  }

  void forget_rosters() {
    const std::lock_guard lock(mutex_);
    std::erase_if(kept_, [](const auto& it) { return it.first.starts_with("log~"); });
  }

  void back_up() {
    const std::lock_guard lock(mutex_);
    backup_ = {kept_, all_};
  }

  void restore() {
    const std::lock_guard lock(mutex_);
    std::tie(kept_, all_) = backup_;
    epoch_ += '+';
  }

  void clear() {
    backup_ = {};
    restore();
  }

  std::atomic<int> answers_left = 1 << 30;

 private:
  tensor::Entries all_;
  std::pair<std::map<std::string, Kept>, tensor::Entries> backup_;
};

class IngestTest : public testing::Test {
 protected:
  IngestTest() {
    std::string pattern = testing::TempDir() + "tidecp-logs-XXXXXX";
    folder_ = mkdtemp(pattern.data());
    plan_.paths = {folder_};
  }
  ~IngestTest() override { std::filesystem::remove_all(folder_); }

  void write(const std::string& name, std::string_view text, std::ios::openmode mode = {}) {
    std::ofstream(folder_ / name, std::ios::binary | mode) << text;
  }
  void append(const std::string& name, std::string_view text) { write(name, text, std::ios::app); }
  void append_gzip(const std::string& name, std::string_view text) {
    gzFile file = gzopen((folder_ / name).c_str(), "ab");
    gzwrite(file, text.data(), text.size());
    gzclose(file);
  }

  // Leaves what was said in `messages_`.
  Totals run(Destination& destination) {
    char* text = nullptr;
    size_t size = 0;
    FILE* const out = open_memstream(&text, &size);
    Report report(out, false);
    const Totals totals = [&] {
      Watcher watcher(plan_, report);
      return ingest(plan_, watcher, destination, report, stop_);
    }();
    fclose(out);
    const std::lock_guard lock(messages_mutex_);
    messages_.assign(text, size);
    free(text);
    return totals;
  }

  std::filesystem::path folder_;
  Plan plan_;
  std::atomic<bool> stop_ = false;
  std::mutex messages_mutex_;
  std::string messages_;
};

inline std::vector<uint64_t> ports(std::initializer_list<std::pair<int, int>> spans) {
  std::vector<uint64_t> all;
  for (const auto [first, end] : spans) {
    for (int i = first; i < end; ++i) all.push_back(i);
  }
  std::ranges::sort(all);
  return all;
}

class OnceTest : public IngestTest {
 protected:
  OnceTest() {
    plan_.batch_entries = 10;
    plan_.growth_entries = 0;
  }

  // A fixture whose logs may have unsure rows overrides this.
  void TearDown() override { EXPECT_EQ(unsure().size(), 0); }

  // The ports of the rows that count, and of those that are unsure.
  std::vector<uint64_t> held(bool are_unsure = false) {
    const tensor::Entries all = cluster_.all();
    std::vector<uint64_t> held;
    for (size_t i = 0; i < all.size(); ++i) {
      const Key port = all.keys[flows::kPort][i];
      if (flows::is_unsure(port) == are_unsure) held.push_back(flows::plain_port(port).low);
    }
    std::ranges::sort(held);
    return held;
  }
  std::vector<uint64_t> unsure() { return held(true); }

  Totals run_piped(const std::string& text) {
    int ends[2];
    EXPECT_EQ(pipe(ends), 0);
    EXPECT_EQ(::write(ends[1], text.data(), text.size()), text.size());
    close(ends[1]);
    plan_.paths = {fmt::format("/dev/fd/{}", ends[0])};
    const Totals totals = run(cluster_);
    close(ends[0]);
    return totals;
  }

  void await(size_t entries) {
    for (int i = 0; i < 20000 && cluster_.counted() < entries; ++i)
      std::this_thread::sleep_for(1ms);
  }

  FakeCluster cluster_;
};

}  // namespace tidecp::ingest
