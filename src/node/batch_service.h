#pragma once

#include "intake/intake.h"
#include "intake/window.h"
#include "node/readiness.h"
#include "serve/batch_service.h"

namespace tidecp::node {

// The node's side of the batch routes. Its methods take the node's lock. It borrows all that it is
// given.
class BatchService final : public serve::BatchService {
 public:
  BatchService(Env& env, ledger::Ledger& ledger, Readiness& readiness, intake::Intake& intake,
               intake::Window& window, uint64_t memory_limit_bytes, BootId boot)
      : env_(env),
        ledger_(ledger),
        readiness_(readiness),
        intake_(intake),
        window_(window),
        memory_limit_bytes_(memory_limit_bytes),
        known_labels_(boot) {}

  void check_memory(const std::string& producer, uint64_t seq, size_t held, size_t total) override;
  void refuse_if_new(const std::string& producer, uint64_t seq) override;
  void note_refused(tensor::Entries sample) override;
  serve::Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                             Form form, std::optional<ledger::CursorMove> move,
                             Packed packed) override;
  std::vector<ledger::Account> receipts(const std::string& producer) override;
  std::vector<std::string> producers(const std::string& prefix, const std::string& after) override;
  ledger::CursorPage cursors(const ledger::CursorQuery& query) override;

  // For callers that keep no account of memory.
  serve::Acknowledgement put(const std::string& producer, uint64_t seq, tensor::Entries entries,
                             std::optional<ledger::CursorMove> move = std::nullopt) {
    return put(producer, seq, std::move(entries), Form::kBinary, std::move(move), [](size_t) {});
  }

 private:
  ledger::Admission admit(intake::Batch batch, std::span<const uint64_t> sample) LOCKED;

  Env& env_;
  ledger::Ledger& ledger_ GUARDED;
  Readiness& readiness_ GUARDED;
  intake::Intake& intake_ GUARDED;
  intake::Window& window_ GUARDED;
  const uint64_t memory_limit_bytes_;
  intake::KnownLabels known_labels_;
};

}  // namespace tidecp::node
