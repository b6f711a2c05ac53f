#pragma once

#include <map>
#include <mutex>

#include "base/error.h"
#include "serve/batch_service.h"

namespace tidecp::serve {

// For tests. The producers "busy" and "unsure" are always refused.
class FakeBatches final : public BatchService {
 public:
  void refuse_if_new(const std::string& /*producer*/, uint64_t /*seq*/) override {}
  void note_refused(tensor::Entries /*sample*/) override {}
  void check_memory(const std::string& /*producer*/, uint64_t /*seq*/, size_t /*held*/,
                    size_t /*total*/) override {}

  Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                      Form /*form*/, std::optional<ledger::CursorMove> /*move*/,
                      Packed /*packed*/) override {
    if (producer == "busy") throw Error(Code::kBusy, "the backlog is full");
    if (producer == "unsure") throw Error(Code::kUnavailable, "there is no leader");
    const std::lock_guard lock(mutex_);
    if (batches_.try_emplace({producer, seq}, entries).first->second != entries) {
      throw Error(Code::kConflict, "that batch has other content");
    }
    return {entries.size(), 43};
  }

  std::vector<ledger::Account> receipts(const std::string& producer) override {
    const std::lock_guard lock(mutex_);
    std::vector<ledger::Account> accounts;
    for (const auto& [id, entries] : batches_) {
      if (id.first == producer) accounts.push_back({id.second, id.second, entries.size(), 255});
    }
    return accounts;
  }

  std::vector<std::string> producers(const std::string& prefix, const std::string& after) override {
    return std::vector(after.empty() ? 1 : 0, prefix + "a");
  }

  ledger::CursorPage cursors(const ledger::CursorQuery& query) override {
    return {.items = {{query.prefix + "a", "end", 1}}};
  }

 private:
  std::mutex mutex_;
  std::map<std::pair<std::string, uint64_t>, tensor::Entries> batches_;
};

}  // namespace tidecp::serve
