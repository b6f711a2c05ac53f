#pragma once

#include <map>
#include <mutex>

#include "tools/ingest/send/destination.h"
#include "tools/parsers/format.h"

namespace tidecp::ingest {

// Keeps cursors in memory by the cluster's rules, and hands on the batches that it admits.
class DryRun : public Destination {
 public:
  using Sink = std::function<void(const tensor::Entries&)>;

  explicit DryRun(Sink sink) : sink_(std::move(sink)) {}

  Slots cursors(const std::string& prefix, std::optional<Period> period) override;
  std::optional<std::string> quick_epoch() override;
  Outside put(const Slot& slot, const std::string& cursor, std::optional<uint64_t> time,
              const tensor::Entries& entries, bool can_split) override;

 protected:
  struct Kept {
    Slot slot;
    uint64_t time = 0;
    uint64_t serial = 0;
  };

  std::mutex mutex_;
  std::map<std::string, Kept> kept_;
  std::string epoch_ = "first";

 private:
  const Sink sink_;
};

// Prints the batches as one CSV table.
DryRun::Sink printer(const parsers::Options& options);  // It borrows them.

}  // namespace tidecp::ingest
