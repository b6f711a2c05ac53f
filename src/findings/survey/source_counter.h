#pragma once

#include "findings/rules/counts.h"
#include "findings/rules/moving.h"
#include "findings/survey/busy_hosts.h"
#include "findings/survey/fibre_reader.h"
#include "findings/survey/widths.h"

namespace tidecp::findings {

// The fibres of one source that one worker has.
struct Part {
  Key source;
  tensor::Index index = 0;
  std::vector<size_t> tiles;  // Their places in the store.
  double share = 0;    // Of the source's positions: 1 if no other tile can have any of its fibres.
  uint64_t cells = 0;  // About so many.

  static Part of(const FibreReader& reader, tensor::Index source);

  // Whether its outline lacks the small ports. A worker may have hundreds of whole sources that are
  // too large for a narrow slice, and only the few that are far larger are worth amending.
  bool is_pruned(const Terms& terms) const { return share == 1 && cells < 4 * terms.piece_cells; }
};

// What some parts of a source show of it. Those of parts add up.
struct Nomination {
  // What a part's `aims` are.
  enum Listing : uint8_t {
    kListed = 1,       // All that Nominees named.
    kOverflowing = 2,  // None, since those were too many.
    kSettled = 4,      // The source's wide ones, and those that have changed since.
    kAbandoned = 8,    // None, since the part is too large for a quick survey.
  };

  std::vector<Aim> aims;  // Ascending.
  uint8_t listings = 0;
  Outline outline;
  Addresses addresses;
  bool lacks_ports = false;  // Some part had too many of them and of addresses, and sent none.

  void add(const Nomination& other);

  // Whether the aims have all that the source may have scanned.
  bool is_complete() const { return listings == kListed || listings == kSettled; }
};

inline bool may_be_address(const Bundle& bundle, const Fibre& fibre, const BusyHosts& busy) {
  if (!may_be_moving(fibre.beats.size(), fibre.flows)) return false;
  const bool has_site = site_of(bundle.source) != 0;
  return !busy.has_many_callers(fibre.host,
                                has_site ? circle_of(bundle.source, bundle.host_of(fibre)) : 0);
}

// Adds the bundle's fibres that may be part of a moving beacon. Of many it keeps the likeliest.
void add_addresses(const Bundle& bundle, const BusyHosts& busy, const Terms& terms,
                   Addresses& addresses);

// Reads the parts of sources. Any thread may use it. It borrows its arguments.
class SourceCounter {
 public:
  // The labels that a count keeps.
  enum class Keep : uint8_t { kNone, kAll };

  // Whether a fibre of the targets counts for a held scan. It replaces the rule's limits on flows.
  using IsHeld = std::function<bool(Key host, Key port, std::span<const Beat>)>;

  SourceCounter(const FibreReader& reader, const BusyHosts& busy)
      : reader_(reader), busy_(busy), terms_(reader.terms) {}

  const FibreReader& reader() const { return reader_; }
  const BusyHosts& busy() const { return busy_; }

  // It first passes each bundle to the visitor.
  Nomination nominate(
      const Part& part, FibreReader::SlotVisitor visitor = [](int, const Bundle&) {}) const;

  // Both give the same. The second goes by the files' indexes, for few aims of a large part.
  Widths measure(const Part& part, std::span<const Aim> aims) const;
  Widths measure_few(const Part& part, std::span<const Aim> aims) const;

  Tally count(const Part& part, const Targets& targets, Keep keep,
              const IsHeld& is_held = {}) const;

  // For describe_lapsed().
  Tally count_lapsed(const Part& part, const Targets& targets) const;

 private:
  const FibreReader& reader_;
  const BusyHosts& busy_;
  const Terms& terms_;
};

}  // namespace tidecp::findings
