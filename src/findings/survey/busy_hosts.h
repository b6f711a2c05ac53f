#pragma once

#include "findings/rules/report.h"
#include "findings/sites.h"
#include "tensor/columns/table.h"
#include "tensor/labels/label_set.h"
#include "tensor/store/cell_store.h"

namespace tidecp::findings {

// The destinations that many of a worker's sources call, which spare it looking at most cells. No
// rule goes by them: see other_callers.h. Known-good sources do not count, and a destination is
// busy only for the circle of callers that makes it so.
class BusyHosts {
 public:
  // What the cells of a destination have in common. Their order does not matter.
  struct alignas(4) Marks {
    uint8_t callers = 0;      // Each sets a bit by its hash.
    uint8_t looks = 0;        // So does each port with a count, and each heavy caller.
    uint16_t rank : 12 = 0;   // Of one of the ports,
    uint16_t counts : 4 = 0;  // and a bit for each count there. A heavy cell sets them all.

    static Marks of(Key caller, Key port, double flows);
    Marks operator|(Marks other) const;

    // Scanners of the same hosts must not hide each other, so the calls must also vary as those of
    // clients do.
    bool are_busy() const;
  };

  // `changes` are those since the last call, and it counts only them, on all threads. It reads the
  // store at first, if others are known to be good, and if many cells have moved in.
  //
  // A small store is read at each expiry too. A large one's cells are kept in two *generations* of
  // half a window each, and the old one goes once any of it has expired.
  void update(const tensor::CellStore& store, const tensor::Cells& changes, const Terms& terms);

  // Whether the indexes of these labels are those that the questions take.
  bool knows(const tensor::Labels& destinations) const { return destinations.agrees_with(known_); }

  bool contains(tensor::Index destination, uint64_t circle) const;

  // Whether it has more callers than the address of a moving beacon may. No cell can undo that.
  bool has_many_callers(tensor::Index destination, uint64_t circle) const;

  // Whether any source belongs to a site, and whether any destination does.
  bool has_sites() const { return circles_ > 0; }
  bool has_sited_hosts() const { return destinations_.has_any(); }

 private:
  // Its marks are read and written through atomic references.
  struct Generation {
    uint64_t first_bin = 0;
    tensor::Buffer<Marks> by_host;
    tensor::LabelSet settled;  // Busy whatever else comes. Most cells need only this bit.

    // If there are sites. It goes by hashes, since marks for each circle could take as much memory
    // as the cells. A host must be busy by its own marks too, so no collision makes a stranger
    // busy.
    tensor::Buffer<Marks> by_circle;

    void resize(size_t hosts, size_t circles);
    void mark(tensor::Index destination, Marks marks);
    bool is_settled(tensor::Index destination) {
      const std::atomic_ref word(settled.words[destination / 32]);
      return (word.load(std::memory_order_relaxed) >> destination % 32 & 1) != 0;
    }
  };

  void start(const tensor::CellStore& store, const Terms& terms);
  bool follow(const tensor::CellStore& store, const Terms& terms);
  void add(const tensor::Cells& cells, const tensor::CellStore& store);
  size_t circles_for(const tensor::CellStore& store, const Terms& terms);
  bool age(const tensor::CellStore& store, const Terms& terms);
  void renumber(const tensor::CellStore& store);
  size_t spot_of(tensor::Index destination, uint64_t circle) const;
  void mark(Generation& generation, tensor::Index destination, Key caller, Marks marks);
  void count(const tensor::Table& cells, std::span<const tensor::Labels> labels);
  std::pair<Marks, Marks> marks_at(tensor::Index destination, uint64_t circle) const;
  bool is_settled(tensor::Index destination) const {
    return generations_.front().is_settled(destination) ||
           generations_.back().is_settled(destination);
  }

  tensor::Labels known_;
  Networks known_good_ = Networks::of({});
  SiteWatch sources_;
  SiteWatch destinations_;
  int64_t stored_ = 0;     // At the last call.
  int64_t uncounted_ = 0;  // The cells that have moved in.
  size_t circles_ = 0;
  uint64_t span_seconds_ = 0;
  std::optional<uint64_t> oldest_bin_;           // That it may have cells of.
  mutable std::vector<Generation> generations_;  // The oldest first.
};

}  // namespace tidecp::findings
