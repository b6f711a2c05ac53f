#pragma once

// What a source shows of attacks that cannot be judged from its own cells: moving beacons
// depend on who else calls their addresses, and distributed scans on other sources.

#include "findings/rules/report.h"
#include "findings/survey/busy_hosts.h"
#include "findings/survey/leads.h"

namespace tidecp::findings {

struct Clues {
  std::vector<Track> moving;  // See moving_candidates().
  Shares shares;              // Of a small source,
  Leads leads;                // or else these.

  bool empty() const { return moving.empty() && shares.empty() && leads.empty(); }
  size_t bytes() const;  // Of memory, roughly.
};

// The fibres of a source that lie in some of its tiles, but for the known-good. Those of different
// tiles add up.
struct Tracks {
  // A large source keeps only those that may be part of a moving beacon, and a vast one none.
  enum class Size : uint8_t { kSmall, kLarge, kVast };

  std::vector<Track> all;
  Size size = Size::kSmall;
  TargetVotes votes;  // Unless it is small.

  void add(const Tracks& other);
};

Track track_of(const Fibre& fibre, std::span<const tensor::Labels> labels, const BusyHosts& busy);

Clues clues_of(Key source, const Tracks& tracks, const Terms& terms);

// Takes one source's fibres in a tile after another's, on one thread. It borrows its arguments.
class ClueFinder {
 public:
  ClueFinder(std::span<const tensor::Labels> labels, const BusyHosts& busy, const Terms& terms)
      : labels_(labels), busy_(busy), terms_(terms), by_port_(labels[flows::kPort].size()) {}

  // Takes the source's next fibre, in their order.
  void add(const Fibre& fibre);

  // Each of these ends a source. The first is for one that lies wholly in the tile, and costs
  // little if it has no clues. The second is for one of whose positions the tile has this share.
  Clues take_clues(Key source);
  Tracks take_tracks(double share);

 private:
  bool may_move();
  bool may_share_a_host() const;
  bool may_share_a_network();
  bool may_span_sites() const;
  Tracks tracks(absl::FunctionRef<bool(const Fibre&)> is_wanted) const;
  bool is_address(const Fibre& fibre) const;
  void link_cells();
  void keep_few();
  void clear();

  std::span<const tensor::Labels> labels_;
  const BusyHosts& busy_;
  const Terms& terms_;

  std::optional<bool> has_scopes_;  // See KnownGood.
  Tracks kept_;                     // Of a source that is not small.
  std::vector<Fibre> fibres_;       // The others. At most one more than a small source has.
  std::vector<Fibre::Cell> cells_;
  std::vector<Key> hosts_;         // The destinations of those fibres.
  std::vector<uint16_t> by_port_;  // Counters that are all zero between calls.
  std::vector<uint16_t> by_network_;
};

}  // namespace tidecp::findings
