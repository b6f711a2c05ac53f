# end_is_lost_when_threat_list_changes

**Found by:** a tester of 0.8.0's feeds.

**How it showed:** a host left the threat list, and its scan ended. A webhook behind `--tag threat` had the `opened`, and never got the `ended`.

**Cause, fix and test:** those of [newly_listed_threat_never_opens](newly_listed_threat_never_opens.md).
