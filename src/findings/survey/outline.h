#pragma once

#include <absl/container/flat_hash_map.h>

#include "findings/rules/counts.h"
#include "findings/survey/leads.h"

namespace tidecp::findings {

using FibresBySite = std::map<uint64_t, uint64_t>;

// How one source's fibres are spread over ports, hosts and networks, but for the known-good. It
// bounds what the rules on ratios can find there. Those of bundles add up.
class Outline {
 public:
  void add(const Outline& other);

  // Takes note of a fibre that is new, or whose counts have changed.
  void amend(Key source, Endpoint fibre, bool is_new);

  FibresBySite fibres_by_site() const;
  Leads leads() const;

  // The hosts that may have a quiet source's share of its fibres.
  std::vector<Key> leading_hosts() const;

  // False if no scan of scattered hosts can be or have been most of what the source does, unless it
  // also has a port scan.
  bool may_scatter() const;

  // The ports that such a scan may have.
  Targets scattered(Key source) const;

  size_t port_count() const { return ports_.size(); }
  Outline without_ports() const;

  // Given all of the source's fibres on its ports, this has only the *notable* ones, on which the
  // answers above depend. It can no longer be amended.
  Outline notable() const;

  // Writes each port by itself, to the writer that its number gives. add_port() reads one.
  void write_ports(absl::FunctionRef<wire::Writer&(uint64_t port)> writer_of) const;
  void add_port(wire::Reader& reader);

  void write(wire::Writer& writer) const;
  static Outline read(wire::Reader& reader);

 private:
  friend class Outliner;

  using Place = std::pair<uint64_t, uint64_t>;  // A site and a port.
  struct Port {
    std::array<uint64_t, 4> light{};  // Fibres, by their first flows modulo 4.
    uint64_t amended = 0;             // So many may be missing from those, or be there wrongly.
    std::array<Leaders, kPolicy.regions.size()> networks;

    void add(const Port& other);
    void vote(Key host);
    bool has_leads() const;
    uint64_t most_light() const;
    bool may_be_even() const;
  };

  using Ranking = std::vector<std::pair<Key, const Port*>>;

  // The ports of a site that have the most light fibres, descending.
  Ranking widest_ports(uint64_t site) const;
  bool may_scatter(uint64_t site, uint64_t fibres) const;

  std::map<uint64_t, Leaders> hosts_by_site_;
  absl::flat_hash_map<Place, Port> ports_;
};

// Hashes of the networks that a host lies in. Unlike its key, they can be had in one cache miss.
struct Neighbourhood {
  uint8_t region = 0;  // The widest of Policy::regions.
  uint8_t block = 0;

  static Neighbourhood of(Key host) {
    return {static_cast<uint8_t>(hash(network_of(host, kPolicy.regions.back().host_bits))),
            static_cast<uint8_t>(hash(network_of(host)))};
  }
};

// Those of a bundle's fibres.
std::vector<Neighbourhood> neighbourhoods_of(const Bundle& bundle);

// Makes outlines on one thread, at a few nanoseconds a fibre. It counts under hashes, and looks up
// the keys of hosts only if some host or network stands out. It borrows its arguments.
class Outliner {
 public:
  // An outline that is being made.
  struct Draft {
    struct Loose {
      uint32_t port;
      tensor::Index host;
      uint16_t site;
      uint8_t weight;  // Its place in Count::by_flows.
    };

    Outline outline;
    std::vector<Loose> loose;  // The fibres of the ports that were small in their bundles.
    bool omits_plain = false;  // A whole source's site at which it can have no scan and no lead.
  };

  // `has_sites` is false if no destination belongs to one.
  Outliner(const FibreReader& reader, bool has_sites)
      : reader_(reader),
        has_sites_(has_sites),
        place_of_port_(reader.labels[flows::kPort].size()) {}

  // Returns at least the most fibres that any host has in the bundle.
  uint64_t add(const Bundle& bundle, std::span<const Neighbourhood> near, Draft& draft);

  // If the draft has all of its source's fibres, the outline can be *pruned* of the ports that
  // are too small for any rule. It can then no longer be amended.
  Outline finish(Draft draft, bool prunes);

 private:
  struct Count {
    tensor::Index port = 0;
    uint32_t fibres = 0;
    uint32_t widest = 0;                 // No network has more of them.
    std::array<uint32_t, 5> by_flows{};  // As in Outline, and then the heavy ones.
    Outline::Port* voting = nullptr;
  };

  void place_ports(std::span<const Fibre> fibres);
  uint32_t count(std::span<const Fibre> fibres, std::span<const Neighbourhood> near);
  static bool is_plain(const Count& count, const Bundle& whole);
  uint64_t add(uint64_t site, const Bundle& bundle, std::span<const Neighbourhood> near,
               Draft& draft);

  const FibreReader& reader_;
  bool has_sites_;
  std::vector<uint32_t> place_of_port_;  // In `counts_`, from 1. All are zero between calls.
  std::vector<Count> counts_;
  size_t ports_ = 0;  // Of those, that are in use.
  tensor::Buffer<tensor::Index> distinct_;
  tensor::Buffer<uint16_t> widths_;
};

}  // namespace tidecp::findings
