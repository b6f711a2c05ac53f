#pragma once

#include <absl/container/flat_hash_map.h>

#include "findings/rules/beacons.h"
#include "findings/survey/fibre_reader.h"
#include "findings/survey/outline.h"

namespace tidecp::findings {

// A fibre as one of a beacon's callers, unless it is not steady or has under `least_bits`.
std::optional<Timer> caller_of(const Bundle& bundle, const Fibre& fibre, const Terms& terms,
                               double least_bits);

// What one worker's passes over its sources have shown of each destination. It counts too few
// strangers and too many steady callers, if it errs, so what it takes for crowded surely is.
class CallerCounter {
 public:
  // Takes the fibres of one thread. It borrows its arguments.
  class alignas(64) Intake {
   public:
    // With `is_recount`, any fibre may have been counted before, with fewer flows.
    Intake(CallerCounter& counter, const FibreReader& reader, bool is_recount)
        : counter_(counter), reader_(reader), is_recount_(is_recount) {}

    // Returns those of the fibres, until the next call. They lie beside the counts.
    std::span<const Neighbourhood> add(const Bundle& bundle);

    // Gives the counter the rest of what it has counted. Only one thread may do so at a time.
    void finish();

   private:
    CallerCounter& counter_;
    const FibreReader& reader_;
    bool is_recount_;
    absl::flat_hash_map<tensor::Index, uint32_t> steady_;
    ByHost<Flocks> sure_;
    tensor::Buffer<Neighbourhood> near_;
    tensor::Buffer<uint32_t> places_;  // Of some of the fibres.
  };

  // Call it before all else in a survey. It forgets all if the labels have other indexes.
  void prepare(const FibreReader& reader);

  // Drops the sure callers among these, who are then counted again.
  void forget(const Networks& sources);
  void forget(Key source, std::span<const Key> destinations);

  // The destinations that might have a beacon, ascending. If one has, then at least one worker
  // names it.
  std::vector<Key> suspects() const;

  struct Estimate {
    Calls calls;
    // The counts cannot settle it, since its callers are of several circles, or some of the sure
    // ones were not kept.
    bool needs_reading = false;

    void add(const Estimate& other);
  };
  Estimate estimate(tensor::Index destination) const;

  const ByHost<Flocks>& sure() const { return sure_; }
  // What an Intake looks at for each fibre, by its destination.
  const uint32_t* table() const { return reinterpret_cast<const uint32_t*>(hosts_.data()); }

  uint64_t newest_bin() const { return newest_bin_; }

  // Takes these exact counts in place of its own.
  void correct(tensor::Index destination, uint64_t steady, uint64_t hopeless);

  // Of a fibre that is not steady: whether it has shown enough of itself, or has missed too many
  // bins. A young botnet's other fibres must not make its destination crowded.
  bool is_hopeless(const Fibre& fibre) const;

 private:
  struct Host {
    uint16_t hopeless;
    Neighbourhood near;
  };
  static_assert(sizeof(Host) == sizeof(uint32_t));

  void count_strangers(std::span<const Fibre> fibres, std::span<uint32_t> places);
  void forget(const Networks& sources, Flocks& flocks);

  tensor::Labels destinations_;
  uint64_t bin_seconds_ = 0;
  uint64_t newest_bin_ = 0;
  tensor::Buffer<Host> hosts_;
  tensor::LabelSet shared_;  // The public ones that have a caller at a site.
  absl::flat_hash_map<tensor::Index, uint32_t> steady_;
  ByHost<Flocks> sure_;
  size_t sure_count_ = 0;  // Of all that were found, of which `most_sure_` are kept.
  size_t most_sure_ = SIZE_MAX;
};

}  // namespace tidecp::findings
