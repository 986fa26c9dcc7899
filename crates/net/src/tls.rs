//! TLS 1.3 between two holders of the pool's secret, with no certificates to manage.
//!
//! Each end signs with an Ed25519 key that is derived from the secret and from this connection's greetings, and accepts
//! only the key that the other end must have derived. So a session cannot be spliced onto another connection's hello.
//! TLS starts after the hello has been checked: strangers reach neither its parser nor its arithmetic.

use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, DigitallySignedStruct, DistinguishedName, Error,
    ServerConfig, ServerConnection, SignatureScheme,
};

use crate::handshake::{Author, Greetings, Key};

/// The DER that makes a PKCS #8 document of the 32-byte Ed25519 seed after it (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

// rustls prefers its other provider for post-quantum key exchange. That one is a large C build, and with both in a
// program no default is chosen for the etcd client.
#[allow(deprecated)]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // Every parcel has a handshake of its own, and the default group takes twenty times as long.
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
});

/// A session for the end `me` of a connection, with its handshake yet to run.
pub(crate) fn session(key: &Key, greetings: &Greetings, me: Author) -> Connection {
    try_session(key, greetings, me).expect("the TLS settings are fixed and valid")
}

fn try_session(key: &Key, greetings: &Greetings, me: Author) -> Result<Connection, Error> {
    let dialer = identity(key.derive(greetings, Author::Dialer))?;
    let acceptor = identity(key.derive(greetings, Author::Acceptor))?;
    let versions = &[&rustls::version::TLS13];
    Ok(match me {
        Author::Dialer => {
            let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
                .with_protocol_versions(versions)?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Expected(acceptor)))
                .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(dialer)));
            config.resumption = Resumption::disabled();
            let unnamed = ServerName::from(std::net::Ipv4Addr::UNSPECIFIED);
            ClientConnection::new(Arc::new(config), unnamed)?.into()
        }
        Author::Acceptor => {
            let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
                .with_protocol_versions(versions)?
                .with_client_cert_verifier(Arc::new(Expected(dialer)))
                .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(acceptor)));
            config.session_storage = Arc::new(NoServerSessionStorage {});
            config.send_tls13_tickets = 0;
            ServerConnection::new(Arc::new(config))?.into()
        }
    })
}

/// A signing key, with its raw public key (RFC 7250) in the place of a certificate.
fn identity(seed: [u8; 32]) -> Result<Arc<CertifiedKey>, Error> {
    let key = ring::sign::any_eddsa_type(&PrivatePkcs8KeyDer::from([PKCS8_PREFIX, &seed].concat()))?;
    let public = key.public_key().ok_or(CertificateError::BadEncoding)?.to_vec();
    Ok(Arc::new(CertifiedKey::new(vec![public.into()], key)))
}

/// Accepts one identity and no other.
#[derive(Debug)]
struct Expected(Arc<CertifiedKey>);

type Verdict = Result<HandshakeSignatureValid, Error>;

impl Expected {
    fn check_key(&self, offered: &CertificateDer) -> Result<(), Error> {
        if offered == self.0.end_entity_cert()? { Ok(()) } else { Err(CertificateError::UnknownIssuer.into()) }
    }

    fn check_signature(&self, message: &[u8], signed: &DigitallySignedStruct) -> Verdict {
        let key = SubjectPublicKeyInfoDer::from(self.0.end_entity_cert()?.as_ref());
        let algorithms = &PROVIDER.signature_verification_algorithms;
        rustls::crypto::verify_tls13_signature_with_raw_key(message, &key, signed, algorithms)
    }
}

/// The methods that the two verifier traits have in common.
macro_rules! signature_methods {
    () => {
        fn verify_tls12_signature(&self, _: &[u8], _: &CertificateDer, _: &DigitallySignedStruct) -> Verdict {
            Err(rustls::PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            _: &CertificateDer,
            signed: &DigitallySignedStruct,
        ) -> Verdict {
            self.check_signature(message, signed)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

impl ServerCertVerifier for Expected {
    fn verify_server_cert(
        &self,
        offered: &CertificateDer,
        _: &[CertificateDer],
        _: &ServerName,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.check_key(offered).map(|()| ServerCertVerified::assertion())
    }

    signature_methods!();
}

impl ClientCertVerifier for Expected {
    fn verify_client_cert(
        &self,
        offered: &CertificateDer,
        _: &[CertificateDer],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.check_key(offered).map(|()| ClientCertVerified::assertion())
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    signature_methods!();
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::handshake::greeting;

    fn shake(mut from: Connection, mut to: Connection) -> Result<(), Error> {
        while from.is_handshaking() || to.is_handshaking() {
            let mut flight = Vec::new();
            while from.wants_write() {
                from.write_tls(&mut flight).unwrap();
            }
            assert_eq!(to.read_tls(&mut &flight[..]).unwrap(), flight.len());
            to.process_new_packets()?;
            (from, to) = (to, from);
        }
        Ok(())
    }

    #[test]
    fn a_session_forms_only_with_the_same_secret_on_the_same_connection() {
        let (key, greetings) = (Key::new(b"secret"), Greetings { dialer: greeting(), acceptor: greeting() });
        let against = |other: &Key, theirs| {
            shake(session(&key, &greetings, Author::Dialer), session(other, theirs, Author::Acceptor))
        };
        let elsewhere = Greetings { acceptor: greeting(), ..greetings };
        assert_eq!(against(&key, &greetings), Ok(()));
        assert!(against(&Key::new(b"guess"), &greetings).is_err());
        assert!(against(&key, &elsewhere).is_err());
    }

    /// Someone who relays a genuine hello can then try TLS as the dialer, and need not check the acceptor.
    #[test]
    fn an_acceptor_refuses_a_dialer_without_the_derived_key() {
        let (key, greetings) = (Key::new(b"secret"), Greetings { dialer: greeting(), acceptor: greeting() });
        let genuine = identity(key.derive(&greetings, Author::Dialer)).unwrap();
        let own = identity([7; 32]).unwrap();
        let borrowed = Arc::new(CertifiedKey::new(genuine.cert.clone(), own.key.clone()));
        for (identity, admitted) in [(genuine, true), (own, false), (borrowed, false)] {
            let acceptor = super::identity(key.derive(&greetings, Author::Acceptor)).unwrap();
            let config = ClientConfig::builder_with_provider(PROVIDER.clone())
                .with_safe_default_protocol_versions()
                .unwrap()
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Expected(acceptor)))
                .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(identity)));
            let dialer = ClientConnection::new(Arc::new(config), "pool".try_into().unwrap()).unwrap();
            assert_eq!(shake(dialer.into(), session(&key, &greetings, Author::Acceptor)).is_ok(), admitted);
        }
    }
}
