#pragma once

// Flows for the tests of surveys.

#include <random>

#include "findings/survey/deep_survey.h"
#include "flows/address.h"
#include "flows/schema.h"

namespace tidecp::findings {

using flows::ipv4;

inline constexpr Key kAttacker = ipv4(0xc6336401);
inline constexpr Key kVictim = ipv4(0x0a000001);

inline const flows::Sites& test_sites() {
  static const flows::Sites sites = [] {
    flows::Sites all;
    for (const char* name : {"a", "b", "c", "d", "small", "large", "other"}) all = all.with({name});
    return all;
  }();
  return sites;
}

// A host in 10.0.0.0/8 of one of those sites.
inline Key host_at(std::string_view site, uint32_t host) {
  return test_sites().key_of(ipv4(0x0a000000 + host), site);
}

inline Networks networks(const std::string& text) { return {{&text, 1}, test_sites()}; }

inline std::vector<Finding> findings_of(const Surveyed& surveyed) {
  std::vector<Finding> found(surveyed.findings.size());
  std::ranges::transform(surveyed.findings, found.begin(), &Packed::unpack);
  return found;
}

inline Book book_of(const Surveyed& surveyed) {
  Book book;
  book.apply(compare(book, surveyed), 1);
  return book;
}

inline Surveyed full_survey(Team& team, const tensor::CellStore& store) {
  return DeepSurveyor().survey_all(team, store, {});
}

// Of every destination.
inline Surveyed beacon_survey(Team& team, const tensor::CellStore& store, const Book& book,
                              const Terms& terms = {}, DeepSurveyor surveyor = {}) {
  return surveyor.survey_beacons(team, store, book, store.labels()[flows::kDst].to_vector(), terms);
}

struct Traffic {
  tensor::Entries entries{flows::kFlowModes};

  void add(Key src, Key dst, uint64_t port, uint64_t hour, double flows = 1) {
    entries.append({src, dst, Key{0, port}, Key{0, 3600 * hour}}, flows);
  }

  // Scattered hosts that call scattered servers on a few ports.
  void add_noise(uint64_t seed, size_t count, uint64_t hours) {
    std::mt19937_64 random(seed);
    for (size_t i = 0; i < count; ++i) {
      add(ipv4(mix(random() % 200)), ipv4(mix(1000 + random() % 2000)), 440 + random() % 6,
          random() % hours, 1 + random() % 3);
    }
  }

  void add_port_scan(Key victim, uint64_t first, uint64_t ports, uint64_t hour) {
    for (uint64_t port = first; port < first + ports; ++port) add(kAttacker, victim, port, hour);
  }

  void add_calls(Key src, Key dst, std::initializer_list<double> by_hour) {
    for (uint64_t hour = 0; const double flows : by_hour) add(src, dst, 8443, hour++, flows);
  }

  tensor::CellStore store() const {
    tensor::CellStore store(flows::kFlowModes, tensor::Values::kLog1p);
    store.apply(entries);
    return store;
  }

  std::vector<Finding> survey(const Terms& terms = {}) const {
    SoloTeam team;
    return findings_of(DeepSurveyor().survey_all(team, store(), {}, terms));
  }
};

}  // namespace tidecp::findings
