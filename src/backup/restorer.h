#pragma once

#include "backup/messages.h"
#include "engine/attempt/site.h"

namespace tidecp::backup {

// A node's answers to a restore. Use it under the node's lock. It lives as long as the node, and
// borrows the site.
class Restorer {
 public:
  explicit Restorer(const engine::Site& site)
      : site_(site), env_(site.rpc.env()), state_(site.ledger.state()) {}

  BeginRestore::Reply answer(const BeginRestore& request);
  bool answer(const Inherit& request);
  BeginUpload::Reply answer(const BeginUpload& request);
  bool answer(PutPiece request);
  bool answer(const FinishUpload& request);
  Apply::Reply answer(const Apply& request);

 private:
  using Receipts = std::map<ObjectId, fragments::Receipt>;

  // What is left to know of a backup's ledger once the control log has it.
  struct Staged {
    int64_t born = 0;
    Version latest_version = 0;
    Version next_version = 0;
    uint64_t checksum = 0;
  };

  void insist_on_empty() const;
  void insist_on_uploading(BackupId backup) const;
  fragments::Receipt receipt_of(const Upload& upload) const;
  std::shared_ptr<File> open(ObjectId object) const;
  void insist_on_fit(const ledger::State& backup) const;
  void apply(const Apply& request);
  Staged stage(const Apply& request);
  Receipts store_log(File& uploaded, std::span<const fragments::Receipt> former);
  int64_t wall_seconds() const LOCKED;
  ledger::Renumber await_numbers(const Staged& backup);

  const engine::Site& site_;
  Env& env_;
  const ledger::State& state_;
  bool is_applying_ = false;
  BackupId tried_ = 0;  // The backup that was last tried.
  Time failed_at_;
  std::optional<Error> failure_;  // Of that try, until it has been told.
};

}  // namespace tidecp::backup
