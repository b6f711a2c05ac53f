#pragma once

#include "serve/body.h"
#include "serve/call.h"
#include "serve/network_service.h"

namespace tidecp::serve {

// The filters `site`, `tag` and `direction`, which choose findings and cells by their two ends.
class EndFilter {
 public:
  // What must hold of the ends. A set that is null allows any.
  struct Sets {
    std::vector<HostSet> at_either;
    HostSet sources;
    HostSet destinations;

    bool empty() const { return at_either.empty() && !sources; }
  };

  // These read a request's arguments, or its body. They throw kInvalid, or a Rejection of 403 for a
  // site to which the caller is not bound.
  explicit EndFilter(const Call& call);
  EndFilter(const Body& body, const Caller& caller);

  bool empty() const { return sites_.empty() && tags_.empty() && !direction_; }

  // Throws kUnavailable if it needs the table of networks, and this node has not read that.
  Sets sets(const Caller& caller, NetworkService& networks, const flows::Sites& sites) const;

 private:
  struct Direction {
    std::string_view name;
    bool is_from_inside;
    bool is_to_inside;
  };

  EndFilter(const Caller& caller, Names sites, const Names& tags,
            const std::optional<std::string>& direction);

  Names sites_;
  Names tags_;
  std::optional<Direction> direction_;
};

}  // namespace tidecp::serve
