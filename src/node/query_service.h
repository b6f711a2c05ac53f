#pragma once

#include "node/options.h"
#include "node/query_run.h"

namespace tidecp::node {

// Asks the node that keeps a result for a page of it.
struct ReadPage {
  static constexpr net::MessageKind kKind = 113;
  static constexpr Lane kLane = Lane::kRead;
  static constexpr bool kRelayed = true;
  using Reply = serve::Answer;

  serve::Ticket ticket;
  uint64_t limit = 0;
};

// The node's side of the query routes. The node that is asked makes the whole result, and keeps it
// while it is being paged through. Its methods take the node's lock. It borrows all but the
// options.
class QueryService final : public serve::QueryService {
 public:
  QueryService(Reads& reads, MemoryWatch& memory, const Options& options);

  serve::Answer ask(std::shared_ptr<const serve::View> least, const Plan& plan, query::Order order,
                    uint64_t question, std::optional<size_t> limit,
                    const Abandoned& is_abandoned) override;
  serve::Answer resume(const serve::Ticket& ticket, size_t limit) override;
  serve::Decomposition decompose(std::shared_ptr<const serve::View> least, const Plan& plan,
                                 const decompose::Request& request,
                                 const Abandoned& is_abandoned) override;
  serve::SimilarHosts similar(std::shared_ptr<const serve::View> least, const Plan& plan, Key host,
                              size_t top, const Abandoned& is_abandoned) override;
  query::Policy policy() const override { return source_.policy(); }
  flows::Sites sites() override;

 private:
  struct Kept {
    std::shared_ptr<const serve::View> view;
    serve::Heading heading;
    query::Result rows;
    Time made_at;
    bool is_whole = true;  // Otherwise these are only the first rows.
  };

  template <class Try>
  auto with_patience(query::Effort& effort, Try one_try);
  QueryRun::Outcome gather(const std::shared_ptr<const serve::View>& least, const Plan& plan,
                           query::Order order, query::Effort& effort,
                           std::optional<uint64_t> first_rows = {});
  serve::Answer page_of(const Kept& kept, uint64_t id, uint64_t first, size_t limit) const LOCKED;
  serve::Answer read(const ReadPage& request) LOCKED;

  Reads& reads_ GUARDED;
  net::Rpc& rpc_ GUARDED;
  Env& env_;
  const ledger::State& state_ GUARDED;
  QuerySource source_;
  std::atomic<int> decompositions_ = 0;
  Expiring<Kept> kept_ GUARDED{env_, source_.policy().result_life};
};

}  // namespace tidecp::node
