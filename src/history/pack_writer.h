#pragma once

#include "cluster/ledger/state.h"
#include "history/pack.h"
#include "history/policy.h"
#include "objects/store.h"

namespace tidecp::history {

// The length of the blocks of time that no pack crosses.
uint64_t block_seconds(const ledger::State& state, const Policy& policy);

// Divides bins among packs.
std::vector<CellsByTime> cut_into_packs(const CellsByTime& cells, uint64_t block_seconds,
                                        const Policy& policy);

uint64_t total(const CellsByTime& cells);

// How many cells this disk's node can surely write into packs.
uint64_t cells_with_room(Disk& disk, const Policy& policy);

inline tensor::Times times_of(const CellsByTime& cells) {
  return {cells.begin()->first, cells.rbegin()->first};
}

// Writes the packs of one record, and keeps them from being freed until it goes. Use it without the
// node's lock. It borrows what it is given.
class PackWriter {
 public:
  // Adds a file of the store's cells of the pack's times.
  using AddFile = absl::FunctionRef<void(const tensor::CellStore&)>;

  // `protocol` is the cluster's, as the root knows it.
  PackWriter(Env& env, objects::Store& objects, Team& team, const Policy& policy, uint32_t protocol,
             objects::Insist insist = {})
      : env_(env),
        objects_(objects),
        team_(team),
        policy_(policy),
        protocol_(protocol),
        insist_(std::move(insist)) {}

  // Collective. Each member's `fill` adds its files, and only the root's models count. The pack is
  // read back and verified. If any member fails, all throw.
  void write(tensor::Times times, const std::vector<KeptModel>& models,
             absl::FunctionRef<void(AddFile)> fill);

  // Only the root has them.
  const std::vector<ledger::Pack>& packs() const { return packs_; }

  // Removes the local files that a crash has left.
  static void clean(Disk& disk);

 private:
  struct Listing;
  struct Draft;

  static Contents list_contents(std::span<const Listing> listings, BytesView models,
                                LabelIndex index);

  void add_file(const tensor::CellStore& store, tensor::Times times, Draft& draft);
  std::shared_ptr<File> open_draft(uint64_t cells, Draft& draft);
  void add_draft(const tensor::CellStore& store, tensor::Times times, std::shared_ptr<File> file,
                 Draft& draft);
  LabelIndex plan_index(std::span<const Listing> listings) const;
  void code(const std::vector<KeptModel>& models, tensor::Times times, Draft& draft);
  void all_or_none(absl::FunctionRef<void()> step);

  Env& env_;
  objects::Store& objects_;
  Team& team_;
  const Policy& policy_;
  const uint32_t protocol_;
  const objects::Insist insist_;
  std::vector<ledger::Pack> packs_;
  std::vector<std::shared_ptr<File>> held_;
};

}  // namespace tidecp::history
