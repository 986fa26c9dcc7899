//! TLS 1.3 between two holders of the pool's secret, with no certificates to manage.
//!
//! Each end signs with an Ed25519 key that is derived from the secret and from this connection's greetings, and accepts
//! only the key that the other end must have derived. So a session cannot be spliced onto another connection's hello.
//! TLS starts after the hello has been checked: strangers reach neither its parser nor its arithmetic.

use std::net::Ipv4Addr;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption, UnbufferedClientConnection};
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, SubjectPublicKeyInfoDer, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage, UnbufferedServerConnection};
use rustls::sign::CertifiedKey;
use rustls::unbuffered::{ConnectionState, UnbufferedStatus};
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error, ServerConfig, SignatureScheme,
};

use crate::handshake::{Author, Greetings, Key};
use crate::records::Records;

/// With raw keys in place of certificates, none is a quarter of this.
const HANDSHAKE_RECORD_MAX: usize = 4096;

/// The DER that makes a PKCS #8 document of the 32-byte Ed25519 seed after it (RFC 8410).
const PKCS8_PREFIX: &[u8] = b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

// rustls prefers its other provider for post-quantum key exchange. But with both in a program, no default is chosen
// for the etcd client.
#[allow(deprecated, reason = "the ring provider, as above")]
static PROVIDER: LazyLock<Arc<CryptoProvider>> = LazyLock::new(|| {
    let cipher_suites = vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256];
    // Every parcel has a handshake of its own, and the default group takes twenty times as long.
    let kx_groups = vec![ring::kx_group::X25519];
    Arc::new(CryptoProvider { cipher_suites, kx_groups, ..ring::default_provider() })
});

/// One end of a TLS handshake that is under way.
pub(crate) struct Handshake {
    end: End,
    /// Records that hold only a part of a message.
    unfinished: Vec<u8>,
}

enum End {
    Dialer(UnbufferedClientConnection),
    Acceptor(UnbufferedServerConnection),
}

impl Handshake {
    /// Begins as the end `me` of a connection. What there is to send is appended to `outgoing`.
    pub fn begin(key: &Key, greetings: &Greetings, me: Author, outgoing: &mut Vec<u8>) -> Self {
        let end = match me {
            Author::Dialer => dialer_config(key, greetings)
                .and_then(|config| UnbufferedClientConnection::new(config, Ipv4Addr::UNSPECIFIED.into()))
                .map(End::Dialer),
            Author::Acceptor => {
                acceptor_config(key, greetings).and_then(UnbufferedServerConnection::new).map(End::Acceptor)
            }
        };
        let mut handshake = Self { end: end.expect("the TLS settings are fixed and valid"), unfinished: Vec::new() };
        handshake.absorb(&[], outgoing).expect("nothing has been received");
        handshake
    }

    /// Takes one record, and so never one that follows the handshake. True once it is time to [`Self::finish`].
    pub fn absorb(&mut self, record: &[u8], outgoing: &mut Vec<u8>) -> Result<bool, Error> {
        self.unfinished.extend_from_slice(record);
        loop {
            let (used, more) = match &mut self.end {
                End::Dialer(end) => attend(end.process_tls_records(&mut self.unfinished), outgoing)?,
                End::Acceptor(end) => attend(end.process_tls_records(&mut self.unfinished), outgoing)?,
            };
            self.unfinished.drain(..used);
            match &self.end {
                _ if more => {}
                End::Dialer(end) => return Ok(!end.is_handshaking()),
                End::Acceptor(end) => return Ok(!end.is_handshaking()),
            }
        }
    }

    pub fn finish(self) -> Result<Records, Error> {
        match self.end {
            End::Dialer(end) => end.dangerous_into_kernel_connection().map(Records::new),
            End::Acceptor(end) => end.dangerous_into_kernel_connection().map(Records::new),
        }
    }
}

/// Does what rustls asks for. Returns how much input it has used, and whether it may ask for more.
fn attend<Data>(status: UnbufferedStatus<Data>, outgoing: &mut Vec<u8>) -> Result<(usize, bool), Error> {
    match status.state? {
        ConnectionState::EncodeTlsData(mut message) => {
            let mut record = [0; HANDSHAKE_RECORD_MAX];
            let length = message.encode(&mut record).map_err(|error| Error::General(error.to_string()))?;
            outgoing.extend_from_slice(&record[..length]);
        }
        ConnectionState::TransmitTlsData(flight) => flight.done(),
        ConnectionState::BlockedHandshake | ConnectionState::WriteTraffic(_) => return Ok((status.discard, false)),
        _ => return Err(Error::HandshakeNotComplete),
    }
    Ok((status.discard, true))
}

fn dialer_config(key: &Key, greetings: &Greetings) -> Result<Arc<ClientConfig>, Error> {
    let [dialer, acceptor] = [Author::Dialer, Author::Acceptor].map(|end| identity(key.derive(greetings, end)));
    let mut config = ClientConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .dangerous()
        .with_custom_certificate_verifier(Arc::new(Expected(acceptor?)))
        .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(dialer?)));
    config.resumption = Resumption::disabled();
    config.enable_secret_extraction = true;
    Ok(Arc::new(config))
}

fn acceptor_config(key: &Key, greetings: &Greetings) -> Result<Arc<ServerConfig>, Error> {
    let [dialer, acceptor] = [Author::Dialer, Author::Acceptor].map(|end| identity(key.derive(greetings, end)));
    let mut config = ServerConfig::builder_with_provider(PROVIDER.clone())
        .with_protocol_versions(&[&rustls::version::TLS13])?
        .with_client_cert_verifier(Arc::new(Expected(dialer?)))
        .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(acceptor?)));
    config.session_storage = Arc::new(NoServerSessionStorage {});
    config.send_tls13_tickets = 0;
    config.enable_secret_extraction = true;
    Ok(Arc::new(config))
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
    use std::io::{Read, Write};

    use rustls::{ClientConnection, Connection, ServerConnection};

    use super::*;
    use crate::handshake::greeting;
    use crate::records::{self, HEADER_LEN};

    /// An end with rustls's own record layer.
    fn stock(key: &Key, greetings: &Greetings, me: Author) -> Connection {
        match me {
            Author::Dialer => {
                let unnamed = Ipv4Addr::UNSPECIFIED.into();
                ClientConnection::new(dialer_config(key, greetings).unwrap(), unnamed).unwrap().into()
            }
            Author::Acceptor => ServerConnection::new(acceptor_config(key, greetings).unwrap()).unwrap().into(),
        }
    }

    fn records_from(stock: &mut Connection) -> Vec<Vec<u8>> {
        let (mut flight, mut records) = (Vec::new(), Vec::new());
        while stock.wants_write() {
            stock.write_tls(&mut flight).unwrap();
        }
        while !flight.is_empty() {
            records.push(flight.drain(..records::needed(&flight).unwrap()).collect());
        }
        records
    }

    fn deliver(outgoing: Vec<u8>, stock: &mut Connection) -> Result<(), Error> {
        let mut rest = &outgoing[..];
        while !rest.is_empty() {
            stock.read_tls(&mut rest).unwrap();
            stock.process_new_packets()?;
        }
        Ok(())
    }

    fn shake(stock: &mut Connection, key: &Key, greetings: &Greetings, me: Author) -> Result<Records, Error> {
        let (mut outgoing, mut done) = (Vec::new(), false);
        let mut ours = Handshake::begin(key, greetings, me, &mut outgoing);
        while !done {
            deliver(std::mem::take(&mut outgoing), stock)?;
            for record in records_from(stock) {
                done = ours.absorb(&record, &mut outgoing)?;
            }
        }
        deliver(outgoing, stock).and_then(|()| ours.finish())
    }

    #[test]
    fn our_records_are_rustls_s_own_across_key_updates_and_none_opens_changed_or_twice() {
        let (key, greetings) = (Key::new(b"secret"), Greetings { dialer: greeting(), acceptor: greeting() });
        for (me, other) in [(Author::Dialer, Author::Acceptor), (Author::Acceptor, Author::Dialer)] {
            let mut theirs = stock(&key, &greetings, other);
            let mut ours = shake(&mut theirs, &key, &greetings, me).unwrap();
            for (length, update) in [(1, false), (records::PLAINTEXT_MAX, true), (300, false), (7, true)] {
                let (message, mut opened) = (vec![0; length], Vec::new());
                if update {
                    theirs.refresh_traffic_keys().unwrap();
                }
                theirs.writer().write_all(&message).unwrap();
                for mut record in records_from(&mut theirs) {
                    let mut room = [0; 100];
                    if let Some(length) = ours.open_into(&record, &mut room).unwrap() {
                        opened.extend_from_slice(&room[..length]);
                    } else {
                        let length = ours.open(&mut record).unwrap();
                        opened.extend_from_slice(&record[HEADER_LEN..][..length]);
                    }
                }
                assert_eq!(opened, message);
                let mut outgoing = Vec::new();
                ours.seal(&message, &mut outgoing);
                assert_eq!(outgoing.len() > length + records::OVERHEAD, update, "we update when asked to");
                deliver(outgoing, &mut theirs).unwrap();
                opened.fill(1);
                theirs.reader().read_exact(&mut opened).unwrap();
                assert_eq!(opened, message);
            }
            for index in 0..1 + records::OVERHEAD {
                let [mut one, other] = [(); 2].map(|()| {
                    theirs.writer().write_all(b"x").unwrap();
                    let mut record = records_from(&mut theirs).remove(0);
                    record[index] ^= 1;
                    record
                });
                assert!(ours.open(&mut one).is_err() && ours.open_into(&other, &mut [0; 2]).is_err());
            }
            theirs.writer().write_all(b"x").unwrap();
            let record = records_from(&mut theirs).remove(0);
            assert_eq!([(); 2].map(|()| ours.open(&mut record.clone()).is_ok()), [true, false]);
        }
    }

    #[test]
    fn a_session_forms_only_with_the_same_secret_on_the_same_connection() {
        let (key, greetings) = (Key::new(b"secret"), Greetings { dialer: greeting(), acceptor: greeting() });
        let against = |other: &Key, theirs| {
            shake(&mut stock(other, theirs, Author::Acceptor), &key, &greetings, Author::Dialer).map(drop)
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
            assert_eq!(shake(&mut dialer.into(), &key, &greetings, Author::Acceptor).is_ok(), admitted);
        }
    }
}
