#pragma once

#include "serve/query_service.h"

namespace tidecp::serve {

// For tests. It has no cells.
class FakeQueries final : public QueryService {
 public:
  Answer ask(std::shared_ptr<const View> least, const Plan& plan, query::Order /*order*/,
             uint64_t question, std::optional<size_t> /*limit*/,
             const Abandoned& /*is_abandoned*/) override {
    const query::Query query = plan(*least);
    return {{least->info().version, question, query.group_by, query.times}};
  }

  Answer resume(const Ticket& /*ticket*/, size_t /*limit*/) override {
    throw Error(Code::kGone, "no result is kept");
  }

  Decomposition decompose(std::shared_ptr<const View> least, const Plan& plan,
                          const decompose::Request& /*request*/,
                          const Abandoned& /*is_abandoned*/) override {
    return {least, plan(*least).times};
  }

  SimilarHosts similar(std::shared_ptr<const View> least, const Plan& /*plan*/, Key /*host*/,
                       size_t /*top*/, const Abandoned& /*is_abandoned*/) override {
    return {least};
  }

  query::Policy policy() const override { return {}; }
  flows::Sites sites() override { return {}; }
};

}  // namespace tidecp::serve
