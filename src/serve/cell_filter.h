#pragma once

#include "query/query.h"
#include "serve/body.h"
#include "serve/end_filter.h"
#include "serve/view.h"

namespace tidecp::serve {

// The time in that field of a body, if it has one. "36h" and "7d" count back from now.
std::optional<Key> time_of(const Body& body, std::string_view name, const flows::Schema& schema);

// The fields of a body that choose cells: a list for each mode, `from`, `to`, and an EndFilter's.
class CellFilter {
 public:
  // The arguments of a route that has those fields, and these.
  static Arguments with(std::initializer_list<std::string_view> fields);

  // Throws kInvalid, or a Rejection of 403 if the caller may not ask that.
  CellFilter(const Body& body, const Caller& caller, const flows::Schema& schema);

  // Waits for a turn, if the sets of hosts that at() will copy are large. Throws kUnavailable.
  void await_turn(Budget::Lease& turn, const View& view, const Caller& caller,
                  NetworkService& networks) const;

  // It keeps a bound caller to its sites. It runs in a node's task, which a Rejection would stop.
  query::Query at(const View& view, const Caller& caller, NetworkService& networks,
                  std::vector<uint8_t> group_by) const;

  // The fields of a reply that say which times were read, with a warning if some are not stored, or
  // if hosts may be missing.
  json::object describe(Version version, tensor::Times read, std::optional<Key> complete_from,
                        const flows::Sites& sites) const;

 private:
  tensor::Times times_at(const VersionInfo& info) const;

  std::array<std::vector<flows::Network>, kMaxModes> networks_;  // For the modes of hosts.
  std::array<std::vector<flows::KeyRange>, kMaxModes> ranges_;   // For the others.
  std::optional<Key> first_;
  std::optional<Key> end_;
  EndFilter ends_;
};

// Adds to the `warning` of a reply.
void warn(json::object& document, std::string_view text);

}  // namespace tidecp::serve
