#pragma once

// A large source has too many fibres to keep, so its shares are found in two steps. Votes of a
// bounded size give *leads*: the targets in which it may have one. Those that enough other sources
// aim at too are then read again.

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "findings/rules/distributed.h"
#include "findings/survey/busy_hosts.h"
#include "findings/survey/fibre_reader.h"

namespace tidecp::findings {

// The fibres that a share would need, and that it can have.
struct Lead {
  double least = 0;
  uint64_t most = 0;
};

using Leads = std::map<Subject, Lead>;

// Finds the keys that have a share of all votes, in 1/share counters. It is the summary of Misra
// and Gries, so those of parts add up.
class Leaders {
 public:
  void add(Key key, uint64_t votes, double share);
  void add(const Leaders& other, double share);

  // Those that may have the share, and `least` votes.
  std::vector<std::pair<Key, Lead>> leads(double share, uint64_t least) const;

  void write(wire::Writer& writer) const;
  static Leaders read(wire::Reader& reader);

 private:
  uint64_t all_ = 0;
  uint64_t slack_ = 0;  // No key has more votes than this beyond its count.
  absl::InlinedVector<std::pair<Key, uint64_t>, 1> counts_;
};

// Of one source's fibres. Those of tiles add up.
class TargetVotes {
 public:
  void add(Key host, Key port);
  void add(const TargetVotes& other);

  Leads leads(Key source) const;

  void write(wire::Writer& writer) const;
  static TargetVotes read(wire::Reader& reader);

 private:
  using Networks = std::array<Leaders, kPolicy.regions.size()>;

  void add(const TargetVotes& other, std::optional<uint64_t> site);

  // The sites are those of the destinations.
  std::map<uint64_t, Leaders> hosts_by_site_;
  absl::flat_hash_map<std::pair<uint64_t, uint64_t>, Networks> by_site_and_port_;
};

// Those of a source's leads on which its shares in these targets depend. The targets ascend.
Leads leads_for(std::span<const Subject> targets, const Leads& leads);

// A source's probes of one target, before they are judged. Those of tiles add up.
struct Probing {
  Share share;
  Passes passes;

  void add(const Probing& other);
};

using Probings = ByHost<Sums<Subject, Probing>>;

// Reads this worker's part of what some sources have sent to their leads.
Probings follow(const std::map<Key, Leads>& leads, const FibreReader& reader,
                const BusyHosts& busy);

// The shares of one source, given all that it has sent to its leads.
Shares shares_among(Key source, const Leads& leads, const Sums<Subject, Probing>& probings);

}  // namespace tidecp::findings
