#pragma once

#include <functional>

#include "decompose/decompose.h"
#include "query/similar.h"
#include "serve/view.h"

namespace tidecp::serve {

// Where the rest of a result is kept.
struct Ticket {
  NodeId node = 0;
  uint64_t result = 0;
  uint64_t row = 0;
  uint64_t issued_ms = 0;  // Since the result was made.
};

// What all pages of a result have in common.
struct Heading {
  Version version = 0;
  uint64_t question = 0;  // A hash of the request, which tells a page of another one.
  std::vector<uint8_t> group_by;
  tensor::Times times;
  std::optional<Key> complete_from;  // See VersionInfo.
};

struct Answer {
  Heading heading;
  double staleness_seconds = 0;
  query::Page page;
  std::optional<Ticket> next;
};

struct Decomposition {
  std::shared_ptr<const View> view;
  tensor::Times times;
  decompose::Model model;
};

struct SimilarHosts {
  std::shared_ptr<const View> view;
  std::vector<query::SimilarHost> hosts;
};

class QueryService {
 public:
  // Gives the query for a version, whose sites, window and findings it may depend on. Its last call
  // is for the version that is read.
  using Plan = std::function<query::Query(const View&)>;

  // Tells whether the client has gone. The work then ends with kBusy.
  using Abandoned = std::function<bool()>;

  virtual ~QueryService() = default;

  static constexpr size_t kUsualRows = 1000;  // In a page.

  // The first page of the result for `least` or a later version. Given a limit, which may be more
  // than a page, it answers even if the rows are too many to keep. Only the first are then kept,
  // and the total is kUncounted.
  virtual Answer ask(std::shared_ptr<const View> least, const Plan& plan, query::Order order,
                     uint64_t question, std::optional<size_t> limit,
                     const Abandoned& is_abandoned) = 0;

  // Throws kGone if the ticket has expired, or its node has lost the result.
  virtual Answer resume(const Ticket& ticket, size_t limit) = 0;

  // The plan's query groups by every mode, in their order.
  virtual Decomposition decompose(std::shared_ptr<const View> least, const Plan& plan,
                                  const decompose::Request& request,
                                  const Abandoned& is_abandoned) = 0;

  // Among the cells of the plan's query. The tensor must be of flows.
  virtual SimilarHosts similar(std::shared_ptr<const View> least, const Plan& plan, Key host,
                               size_t top, const Abandoned& is_abandoned) = 0;

  virtual query::Policy policy() const = 0;

  // Those of every version that this node has heard of.
  virtual flows::Sites sites() = 0;
};

}  // namespace tidecp::serve
