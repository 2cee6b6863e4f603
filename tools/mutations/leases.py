"""Lease delegates, and the confirmation and fencing of epochs."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "reader-fence-wait",
        [("ReaderFencer", "!grants.getGrantees(nowNanos).contains(entry.getKey())", "true")],
    ),
    Mutation(
        "delegate-grants-older-epoch",
        [("Delegate", "query.epoch() >= receiver.getEpoch()", "true")],
        "store",
        "DelegateTest",
    ),
    Mutation(
        "delegate-known-failure",
        [("Delegate", "!coversEpoch && mayHaveChangedNode(query)", "false")],
        "store",
        "DelegateTest",
    ),
    Mutation(
        "delegate-activation-term",
        [
            (
                "Delegate",
                "activatedEpoch >= image.getDelegateTerm().firstEpoch()",
                "activatedEpoch > 0",
            )
        ],
        "store",
        "DelegateTest",
    ),
    Mutation(
        "delegate-incarnation",
        [("DelegateRound", "!term.hasMember(grant.delegate()) ||", "")],
        "store",
        "DelegateRoundTest",
    ),
    Mutation(
        "delegate-pledge-term",
        [
            (
                "DelegateRound",
                "grant.pledgedEpoch() >= term.firstEpoch()",
                "grant.pledgedEpoch() > 0",
            )
        ],
        "store",
        "DelegateRoundTest",
    ),
    Mutation(
        "delegate-majority-needs-pledges",
        [
            (
                "DelegateSession",
                "round.hasMajority() && delegate.isActivated()",
                "round.hasMajority()",
            )
        ],
        "simulator",
        "LeaseDelegateTest#unpledgedMajorityLosesItsLeaseWhenTheRegistryContinuesWithoutIt",
    ),
    Mutation(
        "renewal-needs-epoch-quorum",
        [("RegistrySession", "extendsEpochLease ? requestId : -1", "requestId")],
        "simulator",
        "LeaseDelegateTest#nodesWithoutAQuorumDoNotClaimThatAGenerationIsAbsent",
    ),
    Mutation(
        "acknowledgement-waits-for-delegates",
        [("EpochFence", "waiters.getFirst().epoch <= confirmedEpoch", "true")],
        "registry",
        "EpochFenceTest",
    ),
    Mutation(
        "pledged-delegate-confirms-alone",
        [("EpochFence", "!report.pledgedTerms().contains(term.firstEpoch())", "true")],
        "registry",
        "EpochFenceTest",
    ),
    Mutation(
        "early-fence-ignores-grantees",
        [("EpochFence", "!report.grantees().contains(process)", "true")],
        "registry",
        "EpochFenceTest",
    ),
    Mutation(
        "early-fence-accepts-reports-of-the-removal",
        [("ReaderFencer", "entry.getValue().failedEpoch", "entry.getValue().epoch")],
        "registry",
        "EpochFenceTest",
    ),
    Mutation(
        "active-model-never-expires",
        [("RouteEntry", "loop.getLeaseNanoTime() - last.endNanos < 0", "true")],
        "client",
        "ActiveModelTest",
    ),
    Mutation(
        "rollout-without-precondition",
        [("RolloutPrecondition", "!(request instanceof AdminRequest.RevokeManifest)", "false")],
        "simulator",
        "WaitingPromotionTest",
    ),
    Mutation(
        "successor-on-another-disk",
        [("NodeDirectory", "&& previous.diskId().equals(request.diskId())", "")],
        "registry",
        "EpochFenceTest",
    ),
    Mutation(
        "expiry-without-registry",
        [("Lease", "Math.min(nowMicros, registryEndMicros)", "nowMicros")],
        "store",
        "LeaseTest",
    ),
]
