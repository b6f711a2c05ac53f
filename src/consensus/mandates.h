#pragma once

#include <map>

#include "consensus/driver.h"

namespace tidecp::consensus {

// Carries out an operator's word to found a cluster, or to resume one that has no quorum. It asks
// the voters who is there, and has the one with the best log stand under a Mandate. Use it under
// the node's lock. It must live as long as the node.
class Mandates {
 public:
  Mandates(net::Rpc& rpc, Driver& driver, StateMachine& machine);

  // These are described in Consensus.
  void found();
  std::optional<Shortfall> resume(bool only_copies);
  std::optional<Founders> founders() const { return founders_; }
  std::optional<int64_t> middle_wall_seconds();
  uint32_t oldest_protocol();

 private:
  struct Inquiry;
  struct Order;

  struct Background {
    bool is_told = true;  // Protocol 5 sends a background as an optional value.
    std::string address;
    ClusterId cluster = 0;  // The committed one.
    Lineage lineage;
    std::optional<Stranger> stranger;
    bool stranger_calls = false;
    int64_t wall_seconds = 0;
    uint32_t protocol = 0;
  };

  struct Account {
    Voice voice;
    EntryId last;
    bool has_records = false;
    uint64_t addresses = 0;  // A checksum of those of its members.
    Background background;
  };
  using Accounts = std::map<NodeId, Account>;

  Account own_account() const;
  Accounts survey(std::vector<int64_t>& clock_leads);
  static void drop_superseded(Accounts& accounts);
  std::optional<Stranger> find_stranger(const Accounts& accounts, const Order& order) const;
  std::map<NodeId, std::string> gather_addresses(const Accounts& accounts) const;
  void check_resumable(const Accounts& accounts, const Shortfall& sorted, const Mandate& mandate,
                       const Order& order) const;
  std::optional<Shortfall> carry_out(const Order& order);
  void check_founders(const Accounts& accounts, const Shortfall& sorted) const;
  void stand(Mandate mandate);

  net::Rpc& rpc_;
  Driver& driver_;
  StateMachine& machine_;
  std::optional<Founders> founders_;
};

}  // namespace tidecp::consensus
