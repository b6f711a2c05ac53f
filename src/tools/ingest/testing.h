#pragma once

// What the tests of this folder share.

#include <gtest/gtest.h>
#include <zlib.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <thread>

#include "flows/batch.h"
#include "tools/ingest/watcher.h"

namespace tidecp::ingest {

// Admits batches by the cluster's rules.
class FakeCluster final : public Destination {
 public:
  std::vector<std::string> producers(const std::string& prefix) override {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> names;
    for (const auto& [name, batches] : batches_) {
      if (name.starts_with(prefix) && !batches.empty()) names.push_back(name);
    }
    return names;
  }

  std::vector<Receipt> receipts(const std::string& producer) override {
    const std::lock_guard lock(mutex_);
    std::vector<Receipt> receipts;
    for (const auto& [seq, batch] : batches_[producer]) {
      receipts.push_back({seq, seq, batch.size(), batch.digest()});
    }
    if (stale_answers > 0 && !receipts.empty()) {
      --stale_answers;
      receipts.pop_back();
    }
    return receipts;
  }

  uint64_t put(const std::string& producer, uint64_t seq, const tensor::Entries& entries) override {
    const std::lock_guard lock(mutex_);
    const auto [stored, is_new] = batches_[producer].emplace(seq, entries);
    if (!is_new && forgets) throw Error(Code::kGone, "it can no longer be compared");
    if (stored->second != entries) throw Error(Code::kConflict, "other content");
    if (is_new) all_.append(entries);
    if (--answers_left < 0) throw Error(Code::kUnavailable, "stored, but the answer was lost");
    return 0;
  }

  tensor::Entries all() {
    const std::lock_guard lock(mutex_);
    return all_;
  }

  void clear() {
    batches_.clear();
    all_ = {};
  }

  bool forgets = false;
  int stale_answers = 0;
  int answers_left = 1 << 30;

 private:
  std::mutex mutex_;
  std::map<std::string, std::map<uint64_t, tensor::Entries>> batches_;
  tensor::Entries all_;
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

}  // namespace tidecp::ingest
